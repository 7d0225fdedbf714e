/**
 * The Kafka APIs that the gateway serves. Each client connection has one {@link io.sitemirror.gateway.api.ClientSession},
 * whose handlers run on its event loop. Records are read and written only on the client's own broker connection, so the
 * brokers' ACLs apply. The gateway's principal only converts offsets.
 */
@NullMarked
package io.sitemirror.gateway.api;

import org.jspecify.annotations.NullMarked;
