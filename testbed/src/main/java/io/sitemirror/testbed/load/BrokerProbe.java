package io.sitemirror.testbed.load;

import static io.sitemirror.testbed.checker.OutageLog.NEVER;

import io.sitemirror.worker.kafka.ConnectionRange;
import io.sitemirror.worker.kafka.KafkaEventLoop;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;

/** Observes the failure and return of a site's brokers. It asks each one separately, so a frozen broker delays no other's answer. */
public final class BrokerProbe implements AutoCloseable {
    private static final Duration INTERVAL = Duration.ofMillis(100);

    private final RunClock clock;
    private final KafkaEventLoop eventLoop;
    private final Set<Integer> brokerIds;
    private final Set<Integer> failedBrokers = new HashSet<>();
    private final Map<Integer, Integer> answerTimesMs = new ConcurrentHashMap<>();
    private final Map<Integer, Integer> fenceTimesMs = new ConcurrentHashMap<>();
    private final int startMs;
    private volatile boolean siteFailed;
    private volatile int returnMs = NEVER;
    private volatile boolean closed;

    BrokerProbe(RunClock clock, KafkaEventLoop eventLoop, Set<Integer> brokerIds) {
        this.clock = clock;
        this.eventLoop = eventLoop;
        this.brokerIds = brokerIds;
        startMs = clock.getTimeMs();
    }

    void start() {
        eventLoop.execute(() -> brokerIds.forEach(this::sendProbe));
    }

    /** Returns the time of the broker's last answer, or of the probe's start if there was none. */
    public int getLastAnswerMs(int brokerId) {
        return answerTimesMs.getOrDefault(brokerId, startMs);
    }

    /** Returns when metadata first omitted the broker, or {@code NEVER}. Its partitions get new leaders in the same step. */
    public int getFenceMs(int brokerId) {
        return fenceTimesMs.getOrDefault(brokerId, NEVER);
    }

    /** Returns whether all brokers have been down at the same time. */
    public boolean hasSiteFailed() {
        return siteFailed;
    }

    /** Returns when all brokers answered again after that, or {@code NEVER}. */
    public int getReturnMs() {
        return returnMs;
    }

    @Override
    public void close() {
        closed = true;
    }

    private void sendProbe(int brokerId) {
        eventLoop
                .getBrokerClient()
                .send(
                        brokerId,
                        ConnectionRange.UNCOMMITTED_FETCH.getFirstIndex(),
                        new MetadataRequest.Builder(List.of(), false),
                        (MetadataResponse response) -> {
                            int nowMs = clock.getTimeMs();
                            answerTimesMs.put(brokerId, nowMs);
                            brokerIds.stream()
                                    .filter(id -> !response.brokersById().containsKey(id))
                                    .forEach(id -> fenceTimesMs.putIfAbsent(id, nowMs));
                            failedBrokers.remove(brokerId);
                            if (siteFailed && failedBrokers.isEmpty() && returnMs == NEVER) {
                                returnMs = nowMs;
                            }
                            scheduleProbe(brokerId);
                        },
                        failure -> {
                            failedBrokers.add(brokerId);
                            if (failedBrokers.size() == brokerIds.size()) {
                                siteFailed = true;
                            }
                            scheduleProbe(brokerId);
                        });
    }

    private void scheduleProbe(int brokerId) {
        if (!closed) {
            eventLoop.schedule(INTERVAL, () -> sendProbe(brokerId));
        }
    }
}
