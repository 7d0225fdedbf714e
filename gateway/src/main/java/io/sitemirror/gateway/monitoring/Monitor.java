package io.sitemirror.gateway.monitoring;

import static java.util.Objects.requireNonNull;

import io.prometheus.metrics.model.snapshots.Labels;
import io.sitemirror.worker.http.MetricsWriter;
import io.sitemirror.worker.status.ProblemRegistry;
import java.time.Duration;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import org.apache.commons.lang3.StringUtils;
import org.apache.kafka.common.protocol.ApiKeys;

/** One gateway's counters and problems. Thread-safe. */
public final class Monitor {
    /** Clients retry more often, so a lasting cause keeps its problem. */
    private static final Duration EVENT_LIFETIME = Duration.ofSeconds(15);

    /** Subjects can come from clients. */
    private static final int MAX_EVENT_COUNT = 1_000;

    private static final int MAX_TEXT_LENGTH = 1_000;

    private record EventKey(String kind, String subject) {}

    private final ProblemRegistry problems = new ProblemRegistry();
    private final Map<EventKey, Long> eventTimesNanos = new HashMap<>();
    private final Map<ApiKeys, LongAdder> requestCounts = createCounters(ApiKeys.class);
    private final Map<CloseReason, LongAdder> closeCounts = createCounters(CloseReason.class);
    private final LongAdder refusedRequestCount = new LongAdder();
    private final LongAdder lookupFailureCount = new LongAdder();
    private final LongAdder receivedBytes = new LongAdder();
    private final LongAdder sentBytes = new LongAdder();
    private final LongSupplier nanoClock;

    public Monitor(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    /** Returns the registry, for conditions that their reporter also clears. */
    public ProblemRegistry getProblems() {
        return problems;
    }

    public void countRequest(ApiKeys api, int bytes) {
        requireNonNull(requestCounts.get(api)).increment();
        receivedBytes.add(bytes);
    }

    public void countResponse(int bytes) {
        sentBytes.add(bytes);
    }

    public void reportClose(CloseReason reason, Object clientAddress, String cause) {
        requireNonNull(closeCounts.get(reason)).increment();
        String fix = reason.getFix();
        if (fix != null) {
            reportEvent(
                    "clients_disconnected",
                    reason.getLabel(),
                    "The gateway has closed connections, first that of " + clientAddress + ": " + cause,
                    fix);
        }
    }

    public void reportRefusal(ApiKeys api, String clientId, String cause) {
        refusedRequestCount.increment();
        reportEvent(
                "request_refused",
                api.name,
                "Client '" + clientId + "' was refused: " + cause,
                "Correct the client's settings, or connect it to the brokers.");
    }

    public void reportLookupFailure(String subject, Throwable cause) {
        lookupFailureCount.increment();
        reportEvent(
                "read_delayed",
                subject,
                "Its consumers get a retriable error: " + cause,
                "This ends after an election or a switch. If it lasts, run 'sitemirror status' at the active site.");
    }

    /** Clears the problems whose events have stopped. */
    public synchronized void expireEvents() {
        long nowNanos = nanoClock.getAsLong();
        eventTimesNanos.entrySet().removeIf(event -> {
            boolean expired = nowNanos - event.getValue() > EVENT_LIFETIME.toNanos();
            if (expired) {
                problems.clear(event.getKey().kind(), event.getKey().subject());
            }
            return expired;
        });
    }

    public void writeMetrics(MetricsWriter writer) {
        writer.createSeries(
                        requestCounts.entrySet().stream()
                                .filter(entry -> entry.getKey() == ApiKeys.FETCH
                                        || entry.getValue().sum() > 0)
                                .toList(),
                        entry -> Labels.of("api", entry.getKey().name))
                .addCounter(
                        "gateway_requests",
                        "Requests of clients.",
                        entry -> entry.getValue().doubleValue());
        writer.createSeries(
                        closeCounts.entrySet(),
                        entry -> Labels.of("reason", entry.getKey().getLabel()))
                .addCounter(
                        "gateway_closed_connections",
                        "Client connections that the gateway has ended because of a limit or a failure.",
                        entry -> entry.getValue().doubleValue());
        writer.createSeries(List.of(this), unused -> Labels.EMPTY)
                .addCounter(
                        "gateway_refused_requests",
                        "Requests for what the gateway or its listener does not support.",
                        unused -> refusedRequestCount.doubleValue())
                .addCounter(
                        "gateway_lookup_failures",
                        "Offsets that could not be converted. The client retries.",
                        unused -> lookupFailureCount.doubleValue())
                .addCounter("gateway_received_bytes", "Bytes of requests.", unused -> receivedBytes.doubleValue())
                .addCounter("gateway_sent_bytes", "Bytes of responses.", unused -> sentBytes.doubleValue());
    }

    /** The problem keeps its first cause, so that retries add no log lines. */
    private synchronized void reportEvent(String kind, String subject, String cause, String fix) {
        EventKey key = new EventKey(kind, StringUtils.abbreviate(subject, MAX_TEXT_LENGTH));
        if ((eventTimesNanos.size() < MAX_EVENT_COUNT || eventTimesNanos.containsKey(key))
                && eventTimesNanos.put(key, nanoClock.getAsLong()) == null) {
            problems.report(kind, key.subject(), StringUtils.abbreviate(cause, MAX_TEXT_LENGTH), fix);
        }
    }

    private static <K extends Enum<K>> Map<K, LongAdder> createCounters(Class<K> type) {
        Map<K, LongAdder> counters = new EnumMap<>(type);
        EnumSet.allOf(type).forEach(key -> counters.put(key, new LongAdder()));
        return counters;
    }
}
