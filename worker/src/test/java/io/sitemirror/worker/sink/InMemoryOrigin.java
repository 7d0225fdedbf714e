package io.sitemirror.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.config.StartPosition;
import io.sitemirror.worker.feed.FeedListener;
import io.sitemirror.worker.feed.FeedSubscription;
import io.sitemirror.worker.feed.OriginFeed;
import io.sitemirror.worker.feed.OriginRecord;
import io.sitemirror.worker.feed.PackedRecords;
import io.sitemirror.worker.feed.RecordBlock;
import io.sitemirror.worker.feed.RecordFingerprint;
import io.sitemirror.worker.feed.TestRecords;
import io.sitemirror.worker.runtime.Scheduler;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.header.Header;

/** The topic {@code orders} of the site {@code north}, with a gap after every fifth record. Thread-safe. */
final class InMemoryOrigin {
    static final String SITE = "north";
    private static final int MAX_BLOCK_RECORD_COUNT = 7;

    Consumer<PackedRecords> blockObserver = records -> {};

    private final Map<Integer, List<OriginRecord>> recordsByPartition = new HashMap<>();
    private final Set<Subscription> subscriptions = new LinkedHashSet<>();
    private final Set<OriginRecord> compactedRecords = Collections.newSetFromMap(new IdentityHashMap<>());
    private Uuid topicId = new Uuid(1, 1);
    private String codec = "none";
    private volatile boolean heartbeatsSuspended;
    private BooleanSupplier compactsAfterDelivery = () -> false;
    private int subscribeCount;
    private int leaderEpoch = 3;

    synchronized Uuid getTopicId() {
        return topicId;
    }

    /** While suspended, no subscription is known to have caught up. */
    void setHeartbeatsSuspended(boolean suspended) {
        heartbeatsSuspended = suspended;
    }

    synchronized void setCodec(String newCodec) {
        codec = newCodec;
    }

    synchronized void recreateTopic() {
        topicId = new Uuid(1, topicId.getLeastSignificantBits() + 1);
        recordsByPartition.clear();
    }

    synchronized List<OriginRecord> getRecords(int partition) {
        return recordsByPartition.computeIfAbsent(partition, unused -> new ArrayList<>());
    }

    /** Elects a leader whose log has {@code records}. */
    synchronized void replaceLog(int partition, List<OriginRecord> records, int newLeaderEpoch) {
        recordsByPartition.put(partition, new ArrayList<>(records));
        leaderEpoch = newLeaderEpoch;
        subscriptions.forEach(Subscription::scheduleDelivery);
    }

    /** Stops delivering {@code record}, which stays in {@link #getRecords}. */
    synchronized void compactRecord(OriginRecord record) {
        compactedRecords.add(record);
    }

    /** Lets {@code condition} decide whether the first of several delivered records is then compacted. */
    synchronized void setCompactionAfterDelivery(BooleanSupplier condition) {
        compactsAfterDelivery = condition;
    }

    synchronized boolean isCompacted(OriginRecord record) {
        return compactedRecords.contains(record);
    }

    synchronized int getSubscribeCount() {
        return subscribeCount;
    }

    synchronized long getOutstandingCredit() {
        return subscriptions.stream()
                .mapToLong(subscription -> subscription.credit)
                .sum();
    }

    void appendRecord(int partition, long timestamp, int valueSize) {
        appendRecord(partition, timestamp, null, ByteBuffer.allocate(valueSize));
    }

    synchronized void appendRecord(int partition, long timestamp, ByteBuffer key, ByteBuffer value, Header... headers) {
        List<OriginRecord> records = getRecords(partition);
        records.add(
                new OriginRecord(records.size() + records.size() / 5L, leaderEpoch, timestamp, key, value, headers));
        subscriptions.stream()
                .filter(subscription -> subscription.partition == partition)
                .forEach(Subscription::scheduleDelivery);
    }

    /** Returns a catalog with this topic's copy as its only topic. */
    synchronized TopicCatalog createCatalog(String copyName, Uuid copyId, int partitionCount, int maxMessageBytes) {
        OriginTopic origin = new OriginTopic(SITE, "orders", topicId, partitionCount, Map.of("retention.ms", "60000"));
        return new TopicCatalog(
                true,
                Map.of(),
                Map.of(copyName, new RemoteTopic(origin, copyName, copyId, partitionCount, maxMessageBytes, true)),
                Map.of());
    }

    OriginFeed createFeed(Scheduler scheduler) {
        return new OriginFeed() {
            @Override
            public FeedSubscription resume(OriginPartition partition, OriginPosition position, FeedListener listener) {
                return addSubscription(new Subscription(scheduler, partition.partition(), position, listener, true));
            }

            @Override
            public FeedSubscription start(
                    OriginPartition partition, Uuid id, StartPosition start, FeedListener listener) {
                List<OriginRecord> records = getRecords(partition.partition());
                long offset = start.equals(StartPosition.LATEST) && !records.isEmpty()
                        ? records.get(records.size() - 1).offset() + 1
                        : 0;
                return addSubscription(new Subscription(
                        scheduler, partition.partition(), new OriginPosition(id, -1, offset), listener, false));
            }
        };
    }

    private synchronized Subscription addSubscription(Subscription subscription) {
        subscribeCount++;
        subscriptions.add(subscription);
        subscription.scheduleDelivery();
        return subscription;
    }

    private final class Subscription implements FeedSubscription {
        private final Scheduler scheduler;
        private final long subscribedNanos;
        private final int partition;
        private final FeedListener listener;
        private OriginPosition position;
        private boolean started;
        private long credit;

        Subscription(
                Scheduler scheduler, int partition, OriginPosition position, FeedListener listener, boolean started) {
            this.scheduler = scheduler;
            subscribedNanos = scheduler.getNanoTime();
            this.partition = partition;
            this.position = position;
            this.listener = listener;
            this.started = started;
        }

        @Override
        public void releaseCredit(int size) {
            credit -= size;
            assertThat(credit).as("outstanding credit").isNotNegative();
        }

        @Override
        public long getCaughtUpNanos() {
            return heartbeatsSuspended ? subscribedNanos : scheduler.getNanoTime();
        }

        @Override
        public void cancel() {
            synchronized (InMemoryOrigin.this) {
                subscriptions.remove(this);
            }
        }

        void scheduleDelivery() {
            scheduler.execute(() -> {
                synchronized (InMemoryOrigin.this) {
                    if (subscriptions.contains(this) && position.topicId().equals(topicId)) {
                        deliverBlock();
                    }
                }
            });
        }

        /** Validates the position as a broker does for a fetch, and then the last record as a source does. */
        private boolean reportDivergence(List<OriginRecord> log) {
            OriginPosition previous = position;
            boolean epochKnown = previous.leaderEpoch() >= 0 && previous.leaderEpoch() <= leaderEpoch;
            OriginPosition end = log.stream()
                    .filter(record -> !epochKnown || record.leaderEpoch() <= previous.leaderEpoch())
                    .map(record -> new OriginPosition(topicId, record.leaderEpoch(), record.offset() + 1))
                    .reduce(new OriginPosition(topicId, previous.leaderEpoch(), 0), (earlier, later) -> later);
            position = new OriginPosition(
                    topicId, epochKnown ? end.leaderEpoch() : -1, Math.min(end.offset(), previous.offset()));
            RecordFingerprint lastRecord = listener.getLastRecord();
            if (position.equals(previous)
                    && lastRecord != null
                    && !lastRecord.isUnknown()
                    && log.stream()
                            .filter(record ->
                                    record.offset() == lastRecord.coordinates().offset())
                            .noneMatch(record ->
                                    RecordFingerprint.of(topicId, record).equals(lastRecord))) {
                position =
                        new OriginPosition(topicId, -1, lastRecord.coordinates().offset());
            }
            if (!position.equals(previous)) {
                listener.onDivergence(previous.offset(), position);
            }
            return !position.equals(previous);
        }

        private void deliverBlock() {
            if (!started) {
                started = true;
                listener.onStart(position);
            }
            List<OriginRecord> log = getRecords(partition);
            if (reportDivergence(log)) {
                scheduleDelivery();
                return;
            }
            List<OriginRecord> records = log.stream()
                    .filter(record -> record.offset() >= position.offset() && !isCompacted(record))
                    .limit(MAX_BLOCK_RECORD_COUNT)
                    .toList();
            if (!records.isEmpty()) {
                OriginRecord last = records.get(records.size() - 1);
                position = new OriginPosition(topicId, last.leaderEpoch(), last.offset() + 1);
                int size = records.stream()
                        .mapToInt(record -> TestRecords.getEncodedSize(record.key(), record.value(), record.headers()))
                        .sum();
                credit += size;
                if (records.size() > 1 && compactsAfterDelivery.getAsBoolean()) {
                    compactRecord(records.get(0));
                }
                PackedRecords packedRecords = TestRecords.packRecords(records);
                blockObserver.accept(packedRecords);
                listener.onBlock(new RecordBlock(
                        packedRecords, codec, position, log.get(log.size() - 1).offset() + 1, size));
                scheduleDelivery();
            }
        }
    }
}
