/** Combines the fetch and produce clients of one event loop. */
package io.sitemirror.worker.kafka.log;
