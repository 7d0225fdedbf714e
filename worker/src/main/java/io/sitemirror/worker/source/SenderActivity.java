package io.sitemirror.worker.source;

import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Measures the time that one sender spends in each state, and logs the fractions after a backlog. */
final class SenderActivity {
    private static final Logger LOG = LoggerFactory.getLogger(SenderActivity.class);
    private static final Duration MIN_LOGGED_DURATION = Duration.ofSeconds(3);

    enum State {
        IDLE,
        WAITING_FOR_FETCH,
        YIELDING_TO_POSITIONS,
        WAITING_FOR_LINK,
        WAITING_FOR_CREDIT,
        ENCODING
    }

    private final Object2LongOpenHashMap<State> backlogNanosByState = new Object2LongOpenHashMap<>();
    private final String targetSite;
    private State state = State.IDLE;
    private long stateStartNanos;
    private long backlogNanos;
    private long backlogBytes;
    private long encodedBacklogBytes;

    SenderActivity(String targetSite, long nowNanos) {
        this.targetSite = targetSite;
        stateStartNanos = nowNanos;
    }

    State getState() {
        return state;
    }

    void addSentBytes(int size, int encodedSize) {
        backlogBytes += size;
        encodedBacklogBytes += encodedSize;
    }

    /** Returns the nanoseconds since the previous call. */
    long enterState(State nextState, long nowNanos) {
        long elapsedNanos = nowNanos - stateStartNanos;
        if (state != State.IDLE) {
            backlogNanos += elapsedNanos;
            backlogNanosByState.addTo(state, elapsedNanos);
            if (nextState == State.IDLE) {
                endBacklog();
            }
        }
        state = nextState;
        stateStartNanos = nowNanos;
        return elapsedNanos;
    }

    private void endBacklog() {
        if (backlogNanos >= MIN_LOGGED_DURATION.toNanos()) {
            LOG.info(
                    "Sent a backlog of {} kB as {} kB to {} in {} ms: {}% waiting for the link, {}% for the target,"
                            + " {}% for fetches, {}% encoding, {}% yielding to positions",
                    backlogBytes / 1000,
                    encodedBacklogBytes / 1000,
                    targetSite,
                    backlogNanos / 1_000_000,
                    getPercentage(State.WAITING_FOR_LINK),
                    getPercentage(State.WAITING_FOR_CREDIT),
                    getPercentage(State.WAITING_FOR_FETCH),
                    getPercentage(State.ENCODING),
                    getPercentage(State.YIELDING_TO_POSITIONS));
        }
        backlogNanosByState.clear();
        backlogNanos = 0;
        backlogBytes = 0;
        encodedBacklogBytes = 0;
    }

    private long getPercentage(State measuredState) {
        return 100 * backlogNanosByState.getLong(measuredState) / backlogNanos;
    }
}
