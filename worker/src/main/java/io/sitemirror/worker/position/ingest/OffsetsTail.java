package io.sitemirror.worker.position.ingest;

import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.kafka.group.GroupRecordDecoder;
import io.sitemirror.worker.position.ingest.OffsetsListener.LoggedCommit;
import io.sitemirror.worker.position.session.ShardPosition;
import io.sitemirror.worker.runtime.Scheduler;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies one partition of {@code __consumer_offsets}, read uncommitted, to an {@link OffsetsListener} as the broker does: a
 * transactional commit takes effect at its marker, and only if no later record has set the position. An open
 * transaction thus delays only its own positions, and applying a record twice has no effect.
 */
final class OffsetsTail<P extends ShardPosition> {
    private static final Logger LOG = LoggerFactory.getLogger(OffsetsTail.class);

    private record OpenTransaction<P>(long firstOffset, Map<P, LoggedCommit> commits) {}

    private final Map<Long, OpenTransaction<P>> openTransactions = new HashMap<>();
    private final OffsetsListener<P> listener;
    private final Scheduler clock;
    private final LongPredicate translatorIds;
    private final Predicate<GroupRecord> isControlRecord;
    private long firstRefusedOffset = Long.MAX_VALUE;

    /**
     * Creates a tail.
     *
     * @param translatorIds selects the producer IDs whose commits are translations
     * @param isControlRecord sees each record first, and selects those to skip
     */
    OffsetsTail(
            OffsetsListener<P> listener,
            Scheduler clock,
            LongPredicate translatorIds,
            Predicate<GroupRecord> isControlRecord) {
        this.listener = listener;
        this.clock = clock;
        this.translatorIds = translatorIds;
        this.isControlRecord = isControlRecord;
    }

    /** Applies {@code batch}, which is {@code historical} if it was written before the shard was taken over. */
    void applyBatch(LogBatch batch, boolean historical) {
        if (batch.isMarker()) {
            endTransaction(batch.producerId(), batch.kind() == LogBatch.Kind.COMMIT_MARKER, batch.baseOffset());
            return;
        }
        for (LogRecord record : batch.readRecords()) {
            GroupRecord content = decodeRecord(record);
            if (content == null || isControlRecord.test(content)) {
                continue;
            }
            if (content instanceof GroupRecord.OffsetCommit commit) {
                addCommit(
                        batch,
                        new LoggedCommit(
                                commit,
                                record.offset(),
                                record.timestamp(),
                                historical ? record.timestamp() : clock.getCurrentTimeMillis(),
                                historical));
            } else if (content instanceof GroupRecord.OffsetRemoval removal) {
                P position = listener.findOrCreatePosition(removal.group(), removal.partition());
                if (position != null && listener.advanceRecordOffset(position, record.offset())) {
                    listener.applyRemoval(position, record.offset(), record.timestamp());
                }
            } else if (content instanceof GroupRecord.SubscriptionChange change) {
                listener.applySubscription(change, batch.leaderEpoch(), record.timestamp(), record.offset());
            } else if (content instanceof GroupRecord.EpochChange && historical) {
                listener.onReplayedEpochChange(content.group());
            }
        }
        if (listener.hasRefusedRecords()) {
            firstRefusedOffset = Math.min(firstRefusedOffset, batch.baseOffset());
        }
    }

    boolean hasRefusedRecords() {
        return listener.hasRefusedRecords();
    }

    /** Returns the positions in the open transaction of {@code producerId}. */
    Set<P> getOpenPositions(long producerId) {
        OpenTransaction<P> transaction = openTransactions.get(producerId);
        return transaction == null ? Set.of() : transaction.commits().keySet();
    }

    /** Returns where a successor must start reading if this tail has read up to {@code readOffset}. */
    long getResumeOffset(long readOffset) {
        return openTransactions.values().stream()
                .mapToLong(OpenTransaction::firstOffset)
                .reduce(Math.min(readOffset, firstRefusedOffset), Math::min);
    }

    private static @Nullable GroupRecord decodeRecord(LogRecord record) {
        try {
            return record.key() == null ? null : GroupRecordDecoder.decode(record.key(), record.value());
        } catch (KafkaException e) {
            // Brokers store a classic member's subscription without validating it, so any client can cause this.
            LOG.warn("Skipping offset {}: {}", record.offset(), e.getMessage());
            return null;
        }
    }

    private void addCommit(LogBatch batch, LoggedCommit logged) {
        P position = listener.findOrCreatePosition(
                logged.commit().group(), logged.commit().partition());
        if (position == null) {
            return;
        }
        boolean translation = isTranslator(batch.producerId());
        if (!translation) {
            listener.onApplicationRecord(position, batch.leaderEpoch());
        }
        if (batch.kind() == LogBatch.Kind.NON_TRANSACTIONAL) {
            applyCommit(position, logged, false, logged.recordOffset());
            return;
        }
        OpenTransaction<P> transaction = openTransactions.computeIfAbsent(
                batch.producerId(), unused -> new OpenTransaction<>(batch.baseOffset(), new LinkedHashMap<>()));
        if (transaction.commits().put(position, logged) == null && !translation) {
            listener.addOpenCommits(position, 1);
        }
    }

    private void endTransaction(long producerId, boolean committed, long markerOffset) {
        OpenTransaction<P> transaction = openTransactions.remove(producerId);
        if (transaction == null) {
            return;
        }
        transaction.commits().forEach((position, logged) -> {
            if (!isTranslator(producerId)) {
                listener.addOpenCommits(position, -1);
            }
            if (committed) {
                applyCommit(position, logged, isTranslator(producerId), markerOffset);
            }
        });
    }

    private void applyCommit(P position, LoggedCommit logged, boolean translation, long effectiveOffset) {
        if (!listener.advanceRecordOffset(position, logged.recordOffset())) {
            return;
        }
        listener.applyCommit(position, logged, translation, effectiveOffset);
    }

    private boolean isTranslator(long producerId) {
        return translatorIds.test(producerId);
    }
}
