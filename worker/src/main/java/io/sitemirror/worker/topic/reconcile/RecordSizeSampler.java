package io.sitemirror.worker.topic.reconcile;

import io.sitemirror.worker.topic.OriginTopic;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.ApiException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Periodically measures the stored bytes per offset and the end offsets of the local topics that have {@code retention.bytes}. */
final class RecordSizeSampler {
    private static final Logger LOG = LoggerFactory.getLogger(RecordSizeSampler.class);
    private static final long MEASUREMENT_INTERVAL_NANOS =
            Duration.ofSeconds(30).toNanos();

    private final ReconcilerContext context;
    private final EndOffsetPoller endOffsets;
    private Map<String, List<Long>> sizes = Map.of();
    private boolean measured;
    private long nextMeasurementNanos;

    RecordSizeSampler(ReconcilerContext context) {
        this.context = context;
        endOffsets = new EndOffsetPoller(context.admin());
        nextMeasurementNanos = context.nanoClock().getAsLong();
    }

    /** Measures the topics if that is due. {@code origins} is keyed by local topic name. */
    void refreshSizes(Map<String, OriginTopic> origins) {
        long nowNanos = context.nanoClock().getAsLong();
        Map<String, OriginTopic> limitedTopics = new HashMap<>(origins);
        limitedTopics
                .values()
                .removeIf(origin -> origin.configs()
                        .getOrDefault(TopicConfig.RETENTION_BYTES_CONFIG, "-1")
                        .startsWith("-"));
        endOffsets.pollEndOffsets(limitedTopics);
        if (nowNanos - nextMeasurementNanos < 0) {
            return;
        }
        Set<String> names = limitedTopics.keySet();
        sizes = Map.of();
        measured = false;
        if (!names.isEmpty()) {
            nextMeasurementNanos = nowNanos + MEASUREMENT_INTERVAL_NANOS;
            try {
                sizes = context.admin().measureRecordSizes(names);
                measured = true;
            } catch (ApiException e) {
                LOG.warn("Cannot read log sizes, so the size margin is unknown: {}", e.toString());
            }
        }
    }

    /** Returns the last result of {@code TopicAdmin.measureRecordSizes}. */
    Map<String, List<Long>> getSizes() {
        return sizes;
    }

    /** Returns whether the last measurement succeeded. */
    boolean isMeasured() {
        return measured;
    }

    /** Returns the last known end offsets of the size-limited partitions. */
    Map<TopicPartition, Long> getEndOffsets() {
        return endOffsets.getEndOffsets();
    }

    void discardEndOffsets() {
        endOffsets.clear();
    }
}
