package io.sitemirror.worker.sink.status;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.feed.RecordFingerprint;
import io.sitemirror.worker.runtime.PartitionFaultException;
import io.sitemirror.worker.runtime.Scheduler;
import io.sitemirror.worker.status.Incident;
import io.sitemirror.worker.status.IncidentLedger;
import io.sitemirror.worker.status.ProblemRegistry;
import java.time.Duration;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.ConcurrentTransactionsException;
import org.apache.kafka.common.errors.InvalidPidMappingException;
import org.apache.kafka.common.errors.KafkaStorageException;
import org.apache.kafka.common.errors.OffsetOutOfRangeException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.errors.RetriableException;
import org.jspecify.annotations.Nullable;

/** What stops one partition, and what it has lost, as operators see it. */
public final class PartitionProblems {
    public static final String BLOCKED = "partition_blocked";
    static final String OFFSETS_DELETED = "offsets_deleted";
    public static final String ORIGIN_DIVERGED = "origin_diverged";
    public static final String ORIGIN_UNVERIFIED = "origin_unverified";
    public static final String POSSIBLE_MISSED_TOMBSTONES = "possible_missed_tombstones";
    public static final String ORIGIN_RECREATED = "origin_recreated";
    public static final String FORMER_TOPIC_UNFINISHED = Incident.FORMER_TOPIC_UNFINISHED;
    public static final String PEER_UNANSWERED = Incident.PEER_UNANSWERED;
    public static final String RECORDS_ONLY_AT_PEER = Incident.RECORDS_ONLY_AT_PEER;
    public static final String COPY_TRUNCATED = "copy_truncated";
    public static final String COPY_UNVERIFIED = "copy_unverified";
    public static final String DUPLICATE_RECORDS = "duplicate_records";
    public static final String POSSIBLE_DUPLICATES = "possible_duplicates";

    /** A retriable error is reported only after this time, which exceeds a leader election. */
    private static final Duration GRACE_PERIOD = Duration.ofSeconds(5);

    private static final String DUPLICATES_FIX = "Deduplicate by the " + OriginHeader.KEY + " header.";

    /** Offsets of a copy that were deleted before they were in the offset syncs, as found at {@code foundNanos}. */
    public record DeletedTail(long startOffset, long endOffset, long foundNanos) {}

    private final Scheduler scheduler;
    private final ProblemRegistry registry;
    private final TopicIdPartition partition;
    private final String subject;
    private @Nullable KafkaException error;
    private long firstErrorNanos;

    /** The last offset that a former owner has copied, until the stored incidents are known; otherwise -1. */
    private long inheritedOffset = -1;

    private boolean blocked;

    public PartitionProblems(Scheduler scheduler, ProblemRegistry registry, TopicIdPartition partition) {
        this.scheduler = scheduler;
        this.registry = registry;
        this.partition = partition;
        subject = partition.topicPartition().toString();
    }

    public void setError(KafkaException newError) {
        if (error == null) {
            firstErrorNanos = scheduler.getNanoTime();
        }
        error = newError;
    }

    public void clearError() {
        error = null;
    }

    /** Reports a record of another application at {@code offset}; -1 has no effect. */
    public void reportForeignRecord(long offset) {
        if (offset >= 0) {
            registry.reportForeignRecord(partition, offset);
        }
    }

    /**
     * Extends an open incident of foreign records to {@code offset}, the last one that a former owner has copied. That owner
     * waited only for the first of them to be stored.
     */
    public void extendForeignRecords(long offset) {
        IncidentLedger incidents = registry.getIncidents();
        inheritedOffset = incidents.isLoaded() ? -1 : offset;
        Incident open = incidents.findOpenIncident(Incident.toKey(Incident.FOREIGN_RECORDS, subject));
        if (inheritedOffset < 0 && open != null && open.lastOffset() < offset) {
            reportForeignRecord(offset);
        }
    }

    /** Returns whether appends must wait, because the next owner could not detect an incident behind them again. */
    public boolean isIncidentUnstored() {
        return registry.getIncidents().isAwaitingStorage(subject);
    }

    public boolean isBlocked() {
        return blocked;
    }

    /** Reports or clears {@link #BLOCKED}. {@code originOffset} is that of the next record, or -1. */
    public void publishState(long originOffset, int maxMessageBytes) {
        if (inheritedOffset >= 0) {
            extendForeignRecords(inheritedOffset);
        }
        if (error != null
                && (!(unwrap(error) instanceof RetriableException)
                        || scheduler.getNanoTime() - firstErrorNanos >= GRACE_PERIOD.toNanos())) {
            Throwable cause = unwrap(error);
            reportBlocked(
                    originOffset,
                    cause instanceof RecordTooLargeException
                            ? "The record and its origin header exceed the copy's max.message.bytes of "
                                    + maxMessageBytes + "."
                            : cause.getClass().getSimpleName() + ": " + error.getMessage(),
                    describeFix(cause));
        } else if (blocked) {
            blocked = false;
            registry.clear(BLOCKED, subject);
        }
    }

    public void reportOffsetsDeleted(long firstOffset, long endOffset) {
        registry.countLostOffsets(OFFSETS_DELETED, Math.max(0, endOffset - firstOffset));
        reportIncident(
                OFFSETS_DELETED,
                "The origin deleted offsets %d to %d before copying reached them. Any committed records among them are missing from the copy; they may also have held only markers or aborted records."
                        .formatted(firstOffset, endOffset - 1),
                "Another site's copy can have them if it did not answer. Raise the origin topic's retention above the longest outage plus its recovery time.");
    }

    public void reportDivergence(long firstOffset, long endOffset) {
        registry.countLostOffsets(ORIGIN_DIVERGED, Math.max(0, endOffset - firstOffset));
        reportIncident(
                ORIGIN_DIVERGED,
                "The origin lost offsets %d to %d. The copy keeps them, followed by the records that reuse those offsets."
                        .formatted(firstOffset, endOffset - 1),
                "Run `sitemirror check` at the origin site and correct its durability settings.");
    }

    public void reportUnverifiedOffsets(long firstOffset, long endOffset) {
        reportIncident(
                ORIGIN_UNVERIFIED,
                "Retention or compaction has removed the records that could show whether origin offsets %d to %d were copied."
                        .formatted(firstOffset, endOffset - 1),
                "If the origin was restored from a snapshot, save the records that only the copy holds, and then delete it so that it is rebuilt. Otherwise no record is missing.");
    }

    public void reportPossibleMissedTombstones(long firstOffset, long tombstoneRetentionMs) {
        reportIncident(
                POSSIBLE_MISSED_TOMBSTONES,
                "Copying may have reached origin offset %d more than delete.retention.ms of %d after it was written, and the origin has no record there. If compaction removed a tombstone at that or a later offset, the copy keeps its key."
                        .formatted(firstOffset, tombstoneRetentionMs),
                "Save the records that only the copy holds, and then delete it so that it is rebuilt. Raise delete.retention.ms above the longest outage plus its recovery time.");
    }

    /** Returns whether that incident is open, or the stored incidents are unknown. */
    public boolean mayHaveMissedTombstones() {
        return !areIncidentsLoaded() || findOpenIncident(POSSIBLE_MISSED_TOMBSTONES) != null;
    }

    public void reportOriginRecreated(OriginPosition previous, OriginPosition start) {
        reportIncident(
                ORIGIN_RECREATED,
                "The origin topic's ID changed from %s, copied up to offset %d, to %s. The new topic's records follow in the same copy."
                        .formatted(previous.topicId(), previous.offset(), start.topicId()),
                "None is needed. Only copies hold the previous topic's records, so deleting this one destroys them.");
    }

    /** {@code hasRecords} is false if {@code peer} did not answer. */
    public void reportUnfinishedTopic(OriginPosition end, String peer, boolean hasRecords) {
        registry.reportIncident(
                FORMER_TOPIC_UNFINISHED,
                subject,
                "The copy ends the origin's former topic %s at offset %d. Site %s %s."
                        .formatted(
                                end.topicId(),
                                end.offset(),
                                peer,
                                hasRecords
                                        ? "holds later records of it, but not all from that offset on"
                                        : "did not answer, and may hold later records of it"),
                "Consumers that need those records must read them at site " + peer + ".",
                hasRecords ? -1 : end.offset());
    }

    /** The incident keeps the lowest origin offset of all gaps that it stands for. */
    public void reportUnansweredGap(long originOffset, String peer) {
        Incident open = findOpenIncident(PEER_UNANSWERED);
        long knownOffset = open == null ? originOffset : Math.min(originOffset, open.lastOffset());
        long firstOffset = registry.getIncidents().isLoaded() ? knownOffset : 0;
        registry.reportIncident(
                PEER_UNANSWERED,
                subject,
                "Copying continued in another leader epoch or history of the origin, after offset %d, while site %s did not answer. If the origin lost records there, that site may hold them."
                        .formatted(firstOffset, peer),
                "Restore site %s; this incident ends when it answers. If it will never return, move it to lost-sites."
                        .formatted(peer),
                firstOffset);
    }

    /** Returns an open incident that stands only for a peer's missing answer, or null. */
    public @Nullable Incident findUnansweredGap() {
        Incident unfinished = findOpenIncident(FORMER_TOPIC_UNFINISHED);
        return unfinished != null && unfinished.lastOffset() >= 0 ? unfinished : findOpenIncident(PEER_UNANSWERED);
    }

    private @Nullable Incident findOpenIncident(String kind) {
        return registry.getIncidents().findOpenIncident(Incident.toKey(kind, subject));
    }

    public void withdrawIncident(Incident incident) {
        registry.getIncidents().withdrawIncident(incident);
    }

    /** A later audit that finds the same {@code lastRecord} does not undo an acknowledgement. */
    public void reportPassedRecords(String peer, RecordFingerprint lastRecord) {
        OriginHeader coordinates = lastRecord.coordinates();
        reportRecordsAtPeer(
                "%s/%s/%d/%d"
                        .formatted(
                                partition.topicId(),
                                coordinates.topicId(),
                                coordinates.offset(),
                                lastRecord.checksum()),
                peer,
                "Site %s holds records that the origin has lost, up to offset %d in leader epoch %d of topic ID %s. This copy has passed them, and cannot insert them."
                        .formatted(peer, coordinates.offset(), coordinates.leaderEpoch(), coordinates.topicId()));
    }

    /** A later report of the same {@code adoptedEnd} does not undo an acknowledgement. */
    public void reportAdoptedRecords(String peer, OriginPosition adoptedEnd) {
        reportRecordsAtPeer(
                "%s/%s/%d/adopted".formatted(partition.topicId(), adoptedEnd.topicId(), adoptedEnd.offset()),
                peer,
                "Site %s holds records that it adopted from MirrorMaker 2, below origin offset %d of topic ID %s. This copy lacks them, and only the origin could have sent them."
                        .formatted(peer, adoptedEnd.offset(), adoptedEnd.topicId()));
    }

    private void reportRecordsAtPeer(String id, String peer, String cause) {
        registry.reportIncident(new Incident(
                id,
                RECORDS_ONLY_AT_PEER,
                subject,
                cause,
                "Consumers that need those records must read them at site " + peer + ".",
                System.currentTimeMillis(),
                -1));
    }

    public boolean areIncidentsLoaded() {
        return registry.getIncidents().isLoaded();
    }

    public void reportObsoleteAdoption(long originEndOffset) {
        reportIncident(
                ORIGIN_RECREATED,
                "MirrorMaker 2's progress is origin offset %d, but an origin record before it is not among the adopted ones. The topic was recreated, so all its records follow in the same copy."
                        .formatted(originEndOffset),
                "None is needed. Only copies hold the previous topic's records, so deleting this one destroys them.");
    }

    public void reportCopyTruncated(long firstOffset, long endOffset) {
        registry.countLostOffsets(COPY_TRUNCATED, Math.max(0, endOffset - firstOffset));
        reportIncident(
                COPY_TRUNCATED,
                "The copy lost its acknowledged offsets %d to %d. Their records are copied again."
                        .formatted(firstOffset, endOffset - 1),
                "Run `sitemirror check` at this site and correct its durability settings.");
    }

    public void reportUnverifiedCopy(long endOffset) {
        reportIncident(
                COPY_UNVERIFIED,
                "The copy changed its leader, and its offsets below %d were deleted before a worker compared them with the offset syncs. If that election was unclean, the records that it removed from them are not copied again."
                        .formatted(endOffset),
                "If the election was unclean and a consumer needs those records, read them at the origin, and run `sitemirror check` at this site. Otherwise no record is missing.");
    }

    public void reportDuplicates(String cause) {
        reportIncident(DUPLICATE_RECORDS, cause, DUPLICATES_FIX);
    }

    public void reportPossibleDuplicates(DeletedTail tail, long originOffset) {
        reportIncident(
                POSSIBLE_DUPLICATES,
                "The copy's offsets %d to %d were deleted before they were in the offset syncs. Unless they held only markers, their records are copied again, from origin offset %d on."
                        .formatted(tail.startOffset(), tail.endOffset() - 1, originOffset),
                DUPLICATES_FIX);
    }

    /** Clears {@link #BLOCKED}. Incidents stay until they are acknowledged. */
    public void close() {
        registry.clear(BLOCKED, subject);
    }

    private void reportBlocked(long originOffset, String cause, String fix) {
        blocked = true;
        registry.report(
                BLOCKED,
                subject,
                (originOffset < 0
                                ? "Copying cannot start. "
                                : "Copying stopped at origin offset " + originOffset + ". ")
                        + cause,
                fix);
    }

    private void reportIncident(String kind, String cause, String fix) {
        registry.reportDataLoss(kind, subject, cause, fix);
    }

    private static Throwable unwrap(KafkaException error) {
        return error.getCause() instanceof KafkaException cause ? cause : error;
    }

    private static String describeFix(Throwable cause) {
        if (cause instanceof PartitionFaultException) {
            return PartitionFaultException.FIX;
        } else if (cause instanceof RepairTooLargeException) {
            return RepairTooLargeException.FIX;
        } else if (cause instanceof RecordTooLargeException) {
            return "Raise max.message.bytes of the origin topic; the copy follows it.";
        } else if (cause instanceof AuthorizationException) {
            return "In this site's cluster, grant the worker Read and Write on the topic, and Write on transactional IDs with the prefix __sitemirror.";
        } else if (cause instanceof OffsetOutOfRangeException) {
            return "Save the records that the origin no longer has, and then delete the copy so that it is rebuilt.";
        } else if (cause instanceof InvalidPidMappingException) {
            return "Set the brokers' transactional.id.expiration.ms to at least five times connections.max.idle.ms, and grant the workers DescribeConfigs on the cluster.";
        } else if (cause instanceof KafkaStorageException) {
            return "Free or replace the disk of the partition's leader.";
        } else if (cause instanceof ConcurrentTransactionsException) {
            return "Restore min.insync.replicas of the partitions that `kafka-transactions.sh describe` lists for this transactional ID. If they are healthy and its state stays PrepareCommit, restart the broker that is its coordinator.";
        } else if (cause instanceof RetriableException) {
            return "Restore the brokers that host the partition and its transaction coordinator.";
        }
        return "Correct the topic or broker setting that the error names.";
    }
}
