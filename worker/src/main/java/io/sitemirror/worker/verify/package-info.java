/**
 * Compares copies with their origins by digest. It shares only the fetch code and the batch decoder with the code that
 * made the copies. The command's thread reads the copies; one worker thread reads the origin.
 */
package io.sitemirror.worker.verify;
