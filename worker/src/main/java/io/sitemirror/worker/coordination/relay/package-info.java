/** Routes control connections through a third worker while the path between two workers is broken. */
package io.sitemirror.worker.coordination.relay;
