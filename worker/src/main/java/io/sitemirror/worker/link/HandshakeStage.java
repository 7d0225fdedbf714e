package io.sitemirror.worker.link;

/** The steps of a dialed connection before it is open, in order. */
public enum HandshakeStage {
    /** The peer's kernel, or a proxy, has accepted the TCP connection. */
    CONNECTED,
    /** Other connections show that the paced link is up, so a missing answer is no reason for another attempt. */
    LINK_CONFIRMED,
    /** This worker's budget holds back its first bytes. Reported repeatedly while that lasts. */
    WAITING_FOR_BUDGET,
    /** The peer's process has answered. */
    ANSWERED,
    /** The peer is authenticated, and messages are sent from now on. The peer may still refuse the connection. */
    AUTHENTICATED
}
