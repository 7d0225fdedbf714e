/**
 * Kafka's framing on Netty. A client connection and its broker connection share one event loop, which runs all their
 * callbacks. Only {@link io.sitemirror.gateway.transport.MemoryBudget} is shared between event loops.
 */
@NullMarked
package io.sitemirror.gateway.transport;

import org.jspecify.annotations.NullMarked;
