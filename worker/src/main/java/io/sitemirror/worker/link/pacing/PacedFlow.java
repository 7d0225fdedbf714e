package io.sitemirror.worker.link.pacing;

/** The sending half of a connection, which writes only when its {@link Pacer} tells it to. */
public interface PacedFlow {
    /** Returns the priority of the bytes that {@link #transmit} would write next. */
    Priority getPriority();

    /** Returns whether the sendable bytes are this side's first of a handshake. */
    default boolean isInFirstFlight() {
        return false;
    }

    /** Returns the TCP payload in bytes that the flow could write now, or 0 if it has none or its socket is full. */
    long getSendableBytes();

    /** Returns an estimate of all bytes that wait to be sent, including those that the application still holds. */
    long getBacklogBytes();

    /** Writes up to {@code maxBytes} of TCP payload, and returns the size written. */
    int transmit(int maxBytes);

    /** Returns the bytes that were written, but are still held in the socket or in a queue of the network. */
    long sampleDelayedBytes();
}
