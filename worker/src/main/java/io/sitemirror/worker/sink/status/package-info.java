/** The problems, counters and catch-up state that a sink reports. */
package io.sitemirror.worker.sink.status;
