/** Finds where copying continues after the origin has lost a part of its log. */
package io.sitemirror.worker.sink.divergence;
