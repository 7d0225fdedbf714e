/**
 * Routes control connections through a third worker while the path between two workers is broken.
 *
 * <p>Checkpoints, leases and topic lists have only one possible server. If that server does not answer for 1 s while
 * its site is reachable, the client connects through a worker of the server's site, and then through one of its own. A
 * relay forwards only to members of a known assignment, and never between two other sites.
 *
 * <p>A relayed connection starts with a {@code RelayRequest} and an empty response, which the service's messages
 * follow.
 */
package io.sitemirror.worker.coordination.relay;
