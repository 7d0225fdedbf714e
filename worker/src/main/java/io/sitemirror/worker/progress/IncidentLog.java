package io.sitemirror.worker.progress;

import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogChunk;
import io.sitemirror.worker.kafka.fetch.LogListener;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.kafka.log.LogClients;
import io.sitemirror.worker.kafka.produce.AppendListener;
import io.sitemirror.worker.kafka.produce.PartitionAppender;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.FaultHandler;
import io.sitemirror.worker.status.Incident;
import io.sitemirror.worker.status.IncidentLedger;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.topic.admin.InternalTopics;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.UnknownTopicIdException;
import org.jspecify.annotations.Nullable;

/** Follows the incident topic into a worker's {@link IncidentLedger}, and stores the incidents that the worker finds. */
public final class IncidentLog implements LogListener, AppendListener {
    private static final String PROBLEM_KIND = "incidents_unwritable";
    private static final Duration INTERVAL = Duration.ofMillis(250);

    /** Exceeds a leader election. */
    private static final Duration REPORT_DELAY = Duration.ofSeconds(15);

    /** An incident has less than 2 KB, and the topic accepts 1 MiB. */
    private static final int MAX_BATCH_COUNT = 500;

    private static final Map<String, String> CONFIGS = Map.of(
            TopicConfig.SEGMENT_BYTES_CONFIG,
            Integer.toString(1 << 20),
            TopicConfig.FLUSH_MESSAGES_INTERVAL_CONFIG,
            "1");

    private final LogClients clients;
    private final InternalTopics internalTopics;
    private final ProblemRegistry problems;
    private final IncidentLedger ledger;
    private Cancellable cursor = () -> {};
    private @Nullable PartitionAppender appender;
    private boolean opening;
    private boolean appendPending;
    private long progressNanos;

    private IncidentLog(LogClients clients, InternalTopics internalTopics, ProblemRegistry problems) {
        this.clients = clients;
        this.internalTopics = internalTopics;
        this.problems = problems;
        ledger = problems.getIncidents();
        progressNanos = clients.eventLoop().getNanoTime();
    }

    /** Call this before any component that can report an incident starts. */
    public static void start(LogClients clients, InternalTopics internalTopics, ProblemRegistry problems) {
        IncidentLog log = new IncidentLog(clients, internalTopics, problems);
        log.ledger.attachStore();
        clients.eventLoop().execute(() -> {
            log.openTopic();
            clients.eventLoop().scheduleRepeatedly(INTERVAL, log::storeIncidents);
        });
    }

    @Override
    public void onChunk(LogChunk chunk) {
        for (LogBatch batch : chunk.batches()) {
            batch.readRecords().forEach(record -> IncidentRecords.applyRecord(ledger, record));
            progressNanos = clients.eventLoop().getNanoTime();
        }
        if (chunk.nextPosition().offset() >= chunk.highWatermark()) {
            ledger.markLoaded();
        }
    }

    @Override
    public void onRecordsDeleted(long firstLostOffset, long logStartOffset) {}

    @Override
    public void onTruncation(long previousOffset, LogPosition divergence) {
        ledger.requeueOpenIncidents();
    }

    @Override
    public void onError(KafkaException error) {
        if (error instanceof UnknownTopicIdException && !opening) {
            ledger.requeueOpenIncidents();
            openTopic();
        }
    }

    @Override
    public void onAppended(long baseOffset) {
        appendPending = false;
    }

    @Override
    public void onRejected(KafkaException error) {
        appendPending = false;
    }

    @Override
    public void onOutcomeUnknown(KafkaException error) {
        appendPending = false;
    }

    private void openTopic() {
        cursor.cancel();
        appender = null;
        opening = true;
        FaultHandler.guardStage(internalTopics
                .ensureTopic(IncidentRecords.PARTITION.topic(), 1, CONFIGS)
                .thenAcceptAsync(
                        topic -> {
                            TopicIdPartition partition =
                                    new TopicIdPartition(topic.topicId(), IncidentRecords.PARTITION);
                            opening = false;
                            appender = clients.producer().createAppender(partition);
                            cursor = clients.reader()
                                    .openCursor(
                                            partition, LogPosition.ofOffset(0), IsolationLevel.READ_UNCOMMITTED, this);
                        },
                        clients.eventLoop()));
    }

    /** An incident is sent until it has been read back. A repeated record changes nothing. */
    private void storeIncidents() {
        List<Incident> incidents = ledger.listUnstored(MAX_BATCH_COUNT);
        long nowNanos = clients.eventLoop().getNanoTime();
        if (incidents.isEmpty()) {
            progressNanos = nowNanos;
            problems.clear(PROBLEM_KIND, IncidentRecords.PARTITION.topic());
            List<Incident> withdrawn = ledger.listWithdrawn(MAX_BATCH_COUNT);
            if (appender != null && !appendPending && !withdrawn.isEmpty()) {
                appendPending = true;
                appender.append(IncidentRecords.encodeAcknowledgements(withdrawn), this);
            }
            return;
        }
        if (nowNanos - progressNanos > REPORT_DELAY.toNanos()) {
            problems.report(
                    PROBLEM_KIND,
                    IncidentRecords.PARTITION.topic(),
                    "A partition with a new incident is not copied until the incident is stored.",
                    "Restore the topic's leader and min.insync.replicas, and grant the workers Read and Write on it.");
        }
        if (appender != null && !appendPending && ledger.isLoaded()) {
            appendPending = true;
            appender.append(IncidentRecords.encodeIncidents(incidents), this);
        }
    }
}
