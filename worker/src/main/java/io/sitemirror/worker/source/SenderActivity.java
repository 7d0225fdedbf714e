package io.sitemirror.worker.source;

import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Measures the time that one sender spends in each state, and logs the fractions after a backlog. While the connection's
 * queue has bytes, the time counts as waiting for the link in every state.
 */
final class SenderActivity {
    private static final Logger LOG = LoggerFactory.getLogger(SenderActivity.class);
    private static final Duration MIN_LOGGED_DURATION = Duration.ofSeconds(3);

    enum State {
        IDLE,
        WAITING_FOR_FETCH,
        YIELDING_TO_POSITIONS,
        WAITING_FOR_CREDIT,
        ENCODING
    }

    private final Object2LongOpenHashMap<State> backlogNanosByState = new Object2LongOpenHashMap<>();
    private final String targetSite;
    private State state = State.IDLE;
    private long stateStartNanos;
    private long backlogNanos;
    private long linkNanos;
    private long jobCount;
    private long backlogBytes;
    private long encodedBacklogBytes;

    SenderActivity(String targetSite, long nowNanos) {
        this.targetSite = targetSite;
        stateStartNanos = nowNanos;
    }

    State getState() {
        return state;
    }

    long getStateStartNanos() {
        return stateStartNanos;
    }

    void addJob(int size, int encodedSize) {
        jobCount++;
        backlogBytes += size;
        encodedBacklogBytes += encodedSize;
    }

    /** {@code busyNanos} is the time since the previous call in which the connection's queue had bytes. */
    void enterState(State nextState, long nowNanos, long busyNanos) {
        long elapsedNanos = nowNanos - stateStartNanos;
        if (state != State.IDLE) {
            backlogNanos += elapsedNanos;
            linkNanos += busyNanos;
            backlogNanosByState.addTo(state, elapsedNanos - busyNanos);
            if (nextState == State.IDLE) {
                endBacklog();
            }
        }
        state = nextState;
        stateStartNanos = nowNanos;
    }

    private void endBacklog() {
        if (backlogNanos >= MIN_LOGGED_DURATION.toNanos()) {
            LOG.info(
                    "Sent a backlog of {} kB as {} kB to {} in {} ms: {}% waiting for the link, {}% for the target,"
                            + " {}% for fetches, {}% encoding, {}% yielding to positions; {} kB per job",
                    backlogBytes / 1000,
                    encodedBacklogBytes / 1000,
                    targetSite,
                    backlogNanos / 1_000_000,
                    100 * linkNanos / backlogNanos,
                    getPercentage(State.WAITING_FOR_CREDIT),
                    getPercentage(State.WAITING_FOR_FETCH),
                    getPercentage(State.ENCODING),
                    getPercentage(State.YIELDING_TO_POSITIONS),
                    backlogBytes / 1000 / Math.max(1, jobCount));
        }
        backlogNanosByState.clear();
        backlogNanos = 0;
        linkNanos = 0;
        jobCount = 0;
        backlogBytes = 0;
        encodedBacklogBytes = 0;
    }

    private long getPercentage(State measuredState) {
        return 100 * backlogNanosByState.getLong(measuredState) / backlogNanos;
    }
}
