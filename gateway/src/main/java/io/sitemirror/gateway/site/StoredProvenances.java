package io.sitemirror.gateway.site;

import com.google.protobuf.InvalidProtocolBufferException;
import io.sitemirror.gateway.log.Provenance;
import io.sitemirror.worker.history.HistoryCodec;
import io.sitemirror.worker.history.HistoryEntry;
import io.sitemirror.worker.offsetsync.map.CopyId;
import io.sitemirror.worker.offsetsync.store.SyncTopic;
import io.sitemirror.worker.proto.StoredHistory;
import io.sitemirror.worker.proto.StoredSyncSnapshot;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** The {@link Provenance} of each local partition, from the histories and offset maps that the workers store. Thread-safe. */
final class StoredProvenances {
    /** The internal topics to pass to {@link #applyRecord}. */
    static final List<String> TOPICS = List.of(SyncTopic.HISTORIES.topic(), SyncTopic.NAME);

    private static final byte FORMAT_VERSION = 1;
    private static final int MAP_KEY_BYTES = 21;
    private static final int MAX_PRODUCER_COUNT = 1_024;

    private static final class History {
        final AtomicInteger revision = new AtomicInteger();
        volatile Incarnations incarnations = Incarnations.EMPTY;
    }

    private static final class Copy {
        final Set<Long> sinkProducerIds = ConcurrentHashMap.newKeySet();
        final AtomicInteger revision = new AtomicInteger();
        /** By each segment's first local offset. */
        volatile NavigableMap<Long, Long> historyIds = Collections.emptyNavigableMap();

        void addProducers(List<Long> producerIds) {
            if (sinkProducerIds.size() >= MAX_PRODUCER_COUNT) {
                sinkProducerIds.retainAll(producerIds);
            }
            sinkProducerIds.addAll(producerIds);
        }
    }

    /** {@code copy} is null at the origin. */
    private record PartitionProvenance(
            History history, @Nullable Copy copy) implements Provenance {
        @Override
        public int findIncarnation(long localOffset, Uuid originTopicId, int originEpoch, long originOffset) {
            Incarnations incarnations = history.incarnations;
            return incarnations.findIncarnation(originTopicId, originEpoch, originOffset, () -> {
                if (copy == null) {
                    return incarnations.getHeadId();
                }
                Map.Entry<Long, Long> segment = copy.historyIds.floorEntry(localOffset);
                return segment == null ? HistoryEntry.NO_ID : segment.getValue();
            });
        }

        @Override
        public int getRevision() {
            return history.revision.get() + (copy == null ? 0 : copy.revision.get());
        }

        @Override
        public boolean isSinkProducer(long producerId) {
            return copy != null && copy.sinkProducerIds.contains(producerId);
        }

        @Override
        public void addMarkerProducer(long producerId) {
            if (copy != null && copy.sinkProducerIds.size() < 2 * MAX_PRODUCER_COUNT) {
                copy.sinkProducerIds.add(producerId);
            }
        }
    }

    private final Map<TopicPartition, History> histories = new ConcurrentHashMap<>();
    private final Map<CopyId, Copy> copies = new ConcurrentHashMap<>();

    Provenance getProvenance(TopicIdPartition partition, boolean copy) {
        return new PartitionProvenance(
                getHistory(partition.topicPartition()), copy ? getCopy(CopyId.of(partition)) : null);
    }

    /** Applies a record of one of {@link #TOPICS}. Those of a later format, and tombstones, are ignored. */
    void applyRecord(ConsumerRecord<byte[], byte[]> record) {
        if (record.key() == null
                || record.key().length == 0
                || record.key()[0] != FORMAT_VERSION
                || record.value() == null) {
            return;
        }
        ByteBuffer key = ByteBuffer.wrap(record.key()).position(1);
        try {
            if (record.topic().equals(SyncTopic.HISTORIES.topic())) {
                int index = key.position(1 + Long.BYTES).getInt();
                applyHistory(
                        new TopicPartition(StandardCharsets.UTF_8.decode(key).toString(), index),
                        StoredHistory.parseFrom(record.value()));
            } else if (key.limit() == MAP_KEY_BYTES) {
                applyOffsetMap(
                        new CopyId(new Uuid(key.getLong(), key.getLong()), key.getInt()),
                        StoredSyncSnapshot.parseFrom(record.value()));
            }
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void applyHistory(TopicPartition partition, StoredHistory stored) {
        History history = getHistory(partition);
        history.incarnations = history.incarnations.addHistory(HistoryCodec.decodeHistory(stored.getHistory()));
        if (!history.incarnations.hasOnlyFirstIncarnation()) {
            history.revision.incrementAndGet();
        }
    }

    private void applyOffsetMap(CopyId id, StoredSyncSnapshot map) {
        Copy copy = getCopy(id);
        copy.addProducers(map.getSinkProducerIdsList());
        NavigableMap<Long, Long> historyIds = new TreeMap<>();
        map.getSegmentsList().forEach(segment -> historyIds.put(segment.getCopyOffset(), segment.getHistoryId()));
        boolean changed = !historyIds.equals(copy.historyIds);
        copy.historyIds = historyIds;
        if (changed) {
            copy.revision.incrementAndGet();
        }
    }

    private History getHistory(TopicPartition partition) {
        return histories.computeIfAbsent(partition, unused -> new History());
    }

    private Copy getCopy(CopyId id) {
        return copies.computeIfAbsent(id, unused -> new Copy());
    }
}
