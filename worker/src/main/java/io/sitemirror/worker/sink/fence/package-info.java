/** Excludes former owners from a copy, and appends to it exactly once. */
package io.sitemirror.worker.sink.fence;
