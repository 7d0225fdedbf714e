/** The entry point of the commands that run local sites. It parses arguments and runs a command on the main thread. */
package io.sitemirror.testbed;
