package io.sitemirror.worker.verify;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.offsetsync.map.GapHeader;
import io.sitemirror.worker.proto.DigestRange;
import io.sitemirror.worker.proto.DigestResult;
import io.sitemirror.worker.proto.RecordDigest;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/** Compares one partition of a copy with its origin, one contiguous range of origin offsets at a time. */
final class PartitionComparison {
    static final long UNKNOWN_OFFSET = Long.MAX_VALUE;

    /** The origin reads a whole range whatever it lists, so the rest of a range is requested in parts. */
    private static final long MIN_PART_SIZE = 1 << 20;

    private final List<RecordDigest> pendingRecords = new ArrayList<>();
    private final IntList pendingEpochs = new IntArrayList();
    private final CompactedKeys compactedKeys = new CompactedKeys();
    private final UnmatchedRecords unmatched;
    private final TopicPartition partition;
    private final String originTopic;
    private final long adoptedEndOffset;
    private final boolean compactedByOverride;
    private final VerificationReport report;
    private final boolean startUnknown;
    private @Nullable OriginHeader firstHeader;
    private @Nullable OriginHeader lastHeader;
    private long firstOffset;
    private long requiredEndOffset;

    /** The offsets of the next request after an incomplete response, or 0. */
    private long partSize;

    /** The origin offset after the last identical record, or the first that the copy must hold. */
    private long confirmedEndOffset;

    /** That offset for each earlier topic ID, from which the copy continues if a restore undoes a recreation. */
    private final Map<String, Long> formerEndOffsets = new HashMap<>();

    private long missingAdoptedOffset = -1;
    private long trailingOffsets;
    private boolean endsAfterOrigin;
    private boolean hasReplacedOrigin;

    /**
     * @param firstOffset the origin offset from which the copy must be complete, or {@link #UNKNOWN_OFFSET}
     * @param adoptedEndOffset the local offset up to which another replicator has written
     * @param compactedByOverride whether {@code topics.overrides} compacts the copy, whatever its origin does
     */
    PartitionComparison(
            TopicPartition partition,
            String originTopic,
            long firstOffset,
            long adoptedEndOffset,
            boolean compactedByOverride,
            VerificationReport report) {
        this.partition = partition;
        this.originTopic = originTopic;
        this.firstOffset = firstOffset;
        startUnknown = firstOffset == UNKNOWN_OFFSET;
        this.adoptedEndOffset = adoptedEndOffset;
        this.compactedByOverride = compactedByOverride;
        this.report = report;
        unmatched = new UnmatchedRecords(partition, report);
    }

    /** Adds the copy's next record. If it starts a new range, {@code comparePendingRange} runs first. */
    void addRecord(LogRecord record, RecordHasher hasher, Runnable comparePendingRange) {
        List<Header> headers = Arrays.asList(record.headers());
        OriginHeader header = OriginHeader.find(record.headers()).orElse(null);
        if (record.offset() < adoptedEndOffset) {
            report.uncomparableRecords++;
            return;
        }
        if (header == null) {
            report.addDifference(partition, "the record at local offset " + record.offset() + " has no origin header");
            return;
        }
        if (lastHeader == null) {
            firstHeader = header;
            firstOffset = Math.min(firstOffset, header.offset());
            confirmedEndOffset = firstOffset;
        } else if (!header.topicId().equals(lastHeader.topicId())) {
            comparePendingRange.run();
            // Records are unmatched only if the origin has that topic again, so a restore has undone its recreation.
            // Their offsets are compared again from confirmedEndOffset, with the copy's later records of that topic.
            unmatched.resolveAsLostTail();
            formerEndOffsets.put(lastHeader.topicId().toString(), confirmedEndOffset);
            firstOffset = Math.min(
                    header.offset(),
                    formerEndOffsets.getOrDefault(header.topicId().toString(), 0L));
            confirmedEndOffset = firstOffset;
        } else if (header.offset() <= lastHeader.offset() || header.leaderEpoch() < lastHeader.leaderEpoch()) {
            if (!pendingRecords.isEmpty()) {
                comparePendingRange.run();
            }
            if (header.leaderEpoch() > lastHeader.leaderEpoch()
                    || (header.offset() >= confirmedEndOffset && unmatched.hasCopiedRecords())) {
                unmatched.resolveAsLostTail();
                firstOffset = Math.min(header.offset(), confirmedEndOffset);
                compactedKeys.discardDeletionsFrom(firstOffset);
            } else if (header.offset() <= lastHeader.offset()) {
                report.addDifference(
                        partition,
                        "origin offset " + header.offset() + " is repeated or out of order at local offset "
                                + record.offset());
                return;
            }
        }
        // A recreated origin is copied again from its start, although the progress has its topic ID.
        missingAdoptedOffset = header.offset() == missingAdoptedOffset ? -1 : missingAdoptedOffset;
        lastHeader = header;
        pendingRecords.add(hasher.hashRecord(
                record,
                header.offset(),
                headers.subList(0, headers.size() - GapHeader.countAddedHeaders(record.headers()))));
        pendingEpochs.add(header.leaderEpoch());
    }

    /** Extends the last range to {@code originEndOffset}, unless it is unknown where a copy without records starts. */
    void requireEndOffset(long originEndOffset) {
        requiredEndOffset = firstOffset == UNKNOWN_OFFSET ? 0 : originEndOffset;
    }

    /** Sets the first origin offset that the adopted records lack. It must precede {@link #addRecord}. */
    void setMissingAdoptedOffset(long offset) {
        missingAdoptedOffset = offset;
    }

    boolean isStartUnknown() {
        return startUnknown;
    }

    /** Returns the offset of {@code topicId} below which the copy has no record, or {@link #UNKNOWN_OFFSET} if it is empty. */
    long findFirstCopiedOffset(Uuid topicId) {
        if (firstHeader == null) {
            return UNKNOWN_OFFSET;
        }
        return firstHeader.topicId().equals(topicId) ? firstHeader.offset() : 0;
    }

    CompactedKeys getCompactedKeys() {
        return compactedKeys;
    }

    DigestRange createPendingRange() {
        return DigestRange.newBuilder()
                .setTopic(originTopic)
                .setPartition(partition.partition())
                .setFirstOffset(firstOffset)
                .setEndOffset(getRequestEndOffset())
                .setDigest(pendingRecords.subList(0, countRequestedRecords()).stream()
                        .mapToLong(RecordDigest::getContentHash)
                        .sum())
                .build();
    }

    /** Applies the origin's answer for the range of {@link #createPendingRange}. */
    void applyResult(DigestResult result) {
        boolean sameTopic = lastHeader == null
                ? !result.getTopicId().isEmpty()
                : lastHeader.topicId().toString().equals(result.getTopicId());
        long comparedEndOffset = getRequestEndOffset();
        int comparedCount = countRequestedRecords();
        if (!sameTopic) {
            comparedEndOffset = getRangeEndOffset();
            comparedCount = pendingRecords.size();
            report.uncomparableRecords += pendingRecords.size();
            hasReplacedOrigin |=
                    !pendingRecords.isEmpty() && !result.getTopicId().isEmpty();
        } else if (result.getMatches()) {
            for (int index = 0; index < comparedCount; index++) {
                compactedKeys.addOriginRecord(pendingRecords.get(index));
                confirmRecord(index);
            }
        } else {
            comparedEndOffset = Math.min(comparedEndOffset, result.getListedEndOffset());
            comparedCount = compareRecords(result);
        }
        endsAfterOrigin = getEndOffset() > result.getLastStableOffset();
        trailingOffsets = Math.max(
                0, result.getLastStableOffset() - Math.max(result.getLogStartOffset(), sameTopic ? getEndOffset() : 0));
        if (comparedEndOffset < getRangeEndOffset()) {
            partSize = comparedEndOffset < getRequestEndOffset() ? MIN_PART_SIZE : 2 * partSize;
            firstOffset = comparedEndOffset;
            pendingRecords.subList(0, comparedCount).clear();
            pendingEpochs.removeElements(0, comparedCount);
            return;
        }
        partSize = 0;
        if (lastHeader != null) {
            firstOffset = getEndOffset();
        }
        pendingRecords.clear();
        pendingEpochs.clear();
        if (!sameTopic && lastHeader != null && requiredEndOffset > 0) {
            compareRemainingTopic(result.getTopicId());
        }
    }

    /** The copy ends with a former topic's records, so it lacks all further ones of {@code originTopicId}. */
    private void compareRemainingTopic(String originTopicId) {
        lastHeader = null;
        firstOffset = formerEndOffsets.getOrDefault(originTopicId, 0L);
        confirmedEndOffset = firstOffset;
        partSize = MIN_PART_SIZE;
    }

    /** Returns whether the last response has left a part of the range. */
    boolean hasRemainder() {
        return partSize > 0;
    }

    void finishComparison() {
        if (endsAfterOrigin && unmatched.areSurplusBefore(Integer.MAX_VALUE)) {
            unmatched.resolveAsLostTail();
        }
        unmatched.resolveAsDifferences();
        compactedKeys.reportDifferences(cause -> report.addDifference(partition, cause));
        if (missingAdoptedOffset >= 0) {
            report.addDifference(
                    partition, "origin offset " + missingAdoptedOffset + " is the first that the adopted records lack");
        }
        report.trailingOffsets += trailingOffsets;
        if (hasReplacedOrigin) {
            report.replacedTopics.add(partition.topic());
        }
        report.partitionCount++;
    }

    /** Returns the number of pending records that {@code result} covers. */
    private int compareRecords(DigestResult result) {
        int copyIndex = 0;
        for (RecordDigest originRecord : result.getRecordsList()) {
            long offset = originRecord.getOffset();
            copyIndex = skipRecordsAbsentAtOrigin(copyIndex, offset, result);
            compactedKeys.addOriginRecord(originRecord);
            if (copyIndex < pendingRecords.size()
                    && pendingRecords.get(copyIndex).getOffset() == offset) {
                if (pendingRecords.get(copyIndex).equals(originRecord)) {
                    confirmRecord(copyIndex);
                } else if (offset < confirmedEndOffset) {
                    report.addLostRecords(partition, 1);
                } else {
                    unmatched.addAltered(offset);
                }
                copyIndex++;
            } else if (offset >= confirmedEndOffset) {
                if (compactedByOverride || (result.getCompacted() && !result.getCompactionDisabled())) {
                    compactedKeys.addRecordAbsentFromCopy(originRecord);
                } else {
                    unmatched.addMissing(offset);
                }
            }
        }
        return skipRecordsAbsentAtOrigin(copyIndex, result.getListedEndOffset(), result);
    }

    private void confirmRecord(int index) {
        if (unmatched.areSurplusBefore(pendingEpochs.getInt(index))) {
            unmatched.resolveAsLostTail();
        }
        unmatched.resolveAsDifferences();
        report.identicalRecords++;
        confirmedEndOffset =
                Math.max(confirmedEndOffset, pendingRecords.get(index).getOffset() + 1);
    }

    /** Accounts for the pending records from {@code firstIndex} that lie below {@code endOffset}; returns the next index. */
    private int skipRecordsAbsentAtOrigin(int firstIndex, long endOffset, DigestResult result) {
        int index = firstIndex;
        for (; index < pendingRecords.size() && pendingRecords.get(index).getOffset() < endOffset; index++) {
            RecordDigest record = pendingRecords.get(index);
            if (record.getOffset() < result.getLogStartOffset()) {
                report.uncomparableRecords++;
            } else if (record.getOffset() < confirmedEndOffset) {
                report.addLostRecords(partition, 1);
            } else if (result.getCompacted() && record.getOffset() < result.getLastStableOffset()) {
                report.uncomparableRecords++;
                compactedKeys.addRecordAbsentFromOrigin(record);
            } else {
                unmatched.addSurplus(record.getOffset(), pendingEpochs.getInt(index));
            }
        }
        return index;
    }

    private long getEndOffset() {
        return lastHeader == null ? 0 : lastHeader.offset() + 1;
    }

    private int countRequestedRecords() {
        long endOffset = getRequestEndOffset();
        return (int) pendingRecords.stream()
                .takeWhile(record -> record.getOffset() < endOffset)
                .count();
    }

    private long getRequestEndOffset() {
        return hasRemainder()
                ? firstOffset + Math.min(partSize, getRangeEndOffset() - firstOffset)
                : getRangeEndOffset();
    }

    private long getRangeEndOffset() {
        return Math.max(getEndOffset(), requiredEndOffset);
    }
}
