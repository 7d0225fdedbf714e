/** Lists a cluster's topics on an event loop, for callers on any thread. */
package io.sitemirror.worker.kafka.metadata;
