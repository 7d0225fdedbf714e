package io.sitemirror.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.GroupIdNotFoundException;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Accesses a group's state with the consumer's credentials. Each client is created on first use. Not thread-safe. */
final class BrokerGroupState implements GroupState {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

    private final Map<String, Object> properties;
    private final String group;
    private final long creationTimeMs = System.currentTimeMillis();
    private @Nullable PositionLookup lookup;
    private @Nullable Consumer<byte[], byte[]> probeConsumer;
    private @Nullable Admin admin;

    BrokerGroupState(Map<String, ?> consumerProperties, String group) {
        this.properties = new HashMap<>(consumerProperties);
        this.group = group;
    }

    @Override
    public Map<TopicPartition, ClampedPosition> readClampedPositions() {
        if (lookup == null) {
            lookup = new PositionLookup(properties, group);
        }
        return lookup.readPositions(TIMEOUT);
    }

    @Override
    public NavigableSet<Long> getReplacedOffsets(TopicPartition partition) {
        return lookup == null ? Collections.emptyNavigableSet() : lookup.getReplacedOffsets(partition, creationTimeMs);
    }

    @Override
    public Optional<ClampedPosition> findDeletedPosition(TopicPartition partition) {
        return lookup == null ? Optional.empty() : lookup.findDeletedPosition(partition, creationTimeMs);
    }

    @Override
    public Optional<OffsetAndMetadata> readCommit(TopicPartition partition) {
        return fetchOffset(group, partition);
    }

    @Override
    public long findRecordOffset(TopicPartition partition, long offset) {
        return readRecords(partition, offset, offset, new ArrayList<>());
    }

    @Override
    public List<OriginHeader> readHeaders(TopicPartition partition, long startOffset, long endOffset) {
        List<OriginHeader> headers = new ArrayList<>();
        readRecords(partition, startOffset, endOffset, headers);
        return headers;
    }

    /** Adds the origin headers below {@code endOffset} to {@code headers}, and returns the next record's offset. */
    private long readRecords(TopicPartition partition, long startOffset, long endOffset, List<OriginHeader> headers) {
        if (probeConsumer == null) {
            Map<String, Object> probeProperties = new HashMap<>(properties);
            probeProperties.computeIfPresent(ConsumerConfig.CLIENT_ID_CONFIG, (name, clientId) -> clientId + "-probe");
            probeConsumer = PositionLookup.createConsumer(probeProperties);
        }
        probeConsumer.assign(List.of(partition));
        probeConsumer.seek(partition, startOffset);
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        while (deadlineNanos - System.nanoTime() > 0) {
            for (ConsumerRecord<byte[], byte[]> record : probeConsumer.poll(POLL_TIMEOUT)) {
                if (record.offset() >= endOffset) {
                    return record.offset();
                }
                OriginHeader.find(record.headers().toArray()).ifPresent(headers::add);
            }
        }
        throw new TimeoutException(
                "Read no record of " + partition + " from offset " + endOffset + " within " + TIMEOUT);
    }

    @Override
    public long readReplayEnd(TopicPartition partition) {
        return fetchOffset(ClampedPosition.REPLAY_GROUP_PREFIX + group, partition)
                .map(OffsetAndMetadata::offset)
                .orElse(0L);
    }

    @Override
    public void writeReplayEnd(TopicPartition partition, long originOffset) {
        awaitResult(getAdmin()
                .alterConsumerGroupOffsets(
                        ClampedPosition.REPLAY_GROUP_PREFIX + group,
                        Map.of(partition, new OffsetAndMetadata(originOffset)))
                .all());
    }

    @Override
    public void close() {
        if (admin != null) {
            admin.close(Duration.ZERO);
        }
        if (probeConsumer != null) {
            probeConsumer.close();
        }
        if (lookup != null) {
            lookup.close();
        }
    }

    private Optional<OffsetAndMetadata> fetchOffset(String groupId, TopicPartition partition) {
        try {
            return Optional.ofNullable(
                    awaitResult(getAdmin().listConsumerGroupOffsets(groupId).partitionsToOffsetAndMetadata())
                            .get(partition));
        } catch (GroupIdNotFoundException e) {
            return Optional.empty();
        }
    }

    Admin getAdmin() {
        if (admin == null) {
            Map<String, Object> adminProperties = new HashMap<>(properties);
            // Unlike a consumer, an Admin refuses a value below request.timeout.ms. TIMEOUT bounds each call.
            adminProperties.remove(ConsumerConfig.DEFAULT_API_TIMEOUT_MS_CONFIG);
            admin = Admin.create(adminProperties);
        }
        return admin;
    }

    private <T> T awaitResult(KafkaFuture<T> future) {
        try {
            return future.get(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        } catch (InterruptedException e) {
            throw new InterruptException(e);
        } catch (java.util.concurrent.TimeoutException e) {
            throw new TimeoutException(
                    "An offset request for group '" + group + "' got no response within " + TIMEOUT, e);
        } catch (ExecutionException e) {
            throw e.getCause() instanceof KafkaException cause
                    ? cause
                    : new KafkaException("An offset request for group '" + group + "' failed", e);
        }
    }
}
