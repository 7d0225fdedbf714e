/**
 * Compares copies with their origins by digest. Both ends read with the stock consumer, so the result does not depend
 * on the code that made the copies. The command's thread reads the copies; one worker thread reads the origin.
 */
package io.sitemirror.worker.verify;
