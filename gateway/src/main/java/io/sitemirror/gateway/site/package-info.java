/**
 * What the gateway learns about one site with its own principal: partitions, stored histories, and group positions.
 *
 * <p>In {@code __sitemirror.resets}, the key {@code v1/ROUTE/CLIENT_ID_HASH/TOPIC/PARTITION} has a {@code PendingResets.Reset}
 * as JSON. Gateways write it to every reachable site, and workers do not copy it.
 */
@NullMarked
package io.sitemirror.gateway.site;

import org.jspecify.annotations.NullMarked;
