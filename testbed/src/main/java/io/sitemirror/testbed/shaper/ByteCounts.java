package io.sitemirror.testbed.shaper;

/**
 * Cumulative bytes from one site to another.
 *
 * @param payloadBytes TCP payload
 * @param wireBytes payload plus modelled TCP/IP headers, acknowledgements and retransmissions
 */
public record ByteCounts(long payloadBytes, long wireBytes) {}
