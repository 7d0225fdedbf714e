package io.sitemirror.worker.status;

/**
 * One worker's traffic with the workers of {@code site} on one service, in estimated bytes on the wire.
 *
 * @param service the lower-case name of the link service
 */
public record PeerTraffic(String site, String service, int connectionCount, long sentBytes, long receivedBytes) {}
