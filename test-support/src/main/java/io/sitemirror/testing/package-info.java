/** Code that the tests of all modules share. */
package io.sitemirror.testing;
