package io.sitemirror.gateway.site;

import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** The positions that one connection has fetched in one partition. Only that connection's thread advances it. */
public final class FetchRun {
    public static final long NO_REWIND = -1;

    private volatile long startPosition;
    private volatile long endPosition;
    private volatile long rewindPosition = NO_REWIND;

    private volatile boolean outOfRange;

    /** The other connection that has asked for {@code latest} first since then. */
    private final AtomicReference<@Nullable Object> resetConnection = new AtomicReference<>();

    FetchRun(long position) {
        startPosition = position;
        endPosition = position;
    }

    /** Records a fetch at {@code position}, and returns the position to which the consumer must first return, if any. */
    public long recordFetch(long position) {
        if (position < startPosition) {
            startPosition = position;
        }
        advanceTo(position);
        long rewind = rewindPosition;
        return rewind < startPosition ? rewind : NO_REWIND;
    }

    public void advanceTo(long position) {
        if (position > endPosition) {
            endPosition = position;
        }
    }

    /** Records whether the last fetch was told that its position is deleted or replaced. */
    public void setOutOfRange(boolean outOfRange) {
        if (this.outOfRange != outOfRange) {
            resetConnection.set(null);
            this.outOfRange = outOfRange;
        }
    }

    /** Returns whether {@code connection} is the one other connection on which the consumer is taken to reset its position. */
    boolean claimReset(Object connection) {
        return outOfRange
                && (resetConnection.compareAndSet(null, connection) || connection.equals(resetConnection.get()));
    }

    boolean isOutOfRange() {
        return outOfRange;
    }

    long getStartPosition() {
        return startPosition;
    }

    long getEndPosition() {
        return endPosition;
    }

    boolean includes(long position) {
        return startPosition <= position && position <= endPosition;
    }

    void requestRewind(long position) {
        rewindPosition = position;
    }
}
