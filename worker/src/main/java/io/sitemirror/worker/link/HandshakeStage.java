package io.sitemirror.worker.link;

/** The steps of a dialed connection before it is open, in order. */
public enum HandshakeStage {
    /** The peer's kernel, or a proxy, has accepted the TCP connection. */
    CONNECTED,
    /** This worker's budget holds back its first bytes. Reported repeatedly while that lasts. */
    WAITING_FOR_BUDGET,
    /** The peer's process has answered. */
    ANSWERED,
    /** The peer is authenticated, and messages are sent from now on. The peer may still refuse the connection. */
    AUTHENTICATED
}
