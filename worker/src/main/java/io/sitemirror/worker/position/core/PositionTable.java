package io.sitemirror.worker.position.core;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.offsetsync.OriginGap;
import io.sitemirror.worker.position.core.Position.Flag;
import io.sitemirror.worker.position.core.Position.State;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * The positions of one group as rows of primitives and shared references, so that an advance allocates nothing. A row has
 * {@link #slotCount} slots for checkpoints.
 */
final class PositionTable {
    static final int OFFSET = 0;
    static final int RECORD_OFFSET = 1;
    static final int RECORD_TIMESTAMP = 2;
    static final int LAST_COMMIT_OFFSET = 3;
    static final int LAST_COMMIT_TIME = 4;

    /** From the lowest bit: the flags, the leading slot plus 1, the state, the reset count and the metadata hash. */
    private static final int PACKED = 5;

    private static final int VALUE_COUNT = 6;
    private static final int LEADING_SLOT_SHIFT = 23;
    private static final int STATE_SHIFT = 26;
    private static final int RESET_COUNT_SHIFT = 29;
    private static final int FLAG_MASK = (1 << LEADING_SLOT_SHIFT) - 1;
    private static final int FIELD_MASK = 0x7;

    private static final int SLOT_OFFSET = 0;
    private static final int SLOT_HISTORY_ID = 1;

    /** The leader epoch in the upper half, and twice the stale epoch, plus 1 if the progress is exact, in the lower. */
    private static final int SLOT_EPOCHS = 2;

    private static final int SLOT_VALUE_COUNT = 3;

    private static final int PARTITION = 0;
    private static final int LINEAGE = 1;
    private static final int TOPIC_ID = 2;
    private static final int DETAILS = 3;
    private static final int REFERENCE_COUNT = 4;

    private static final int SLOT_VERSION = 0;
    private static final int SLOT_TOPIC_ID = 1;
    private static final int SLOT_GAPS = 2;
    private static final int SLOT_METADATA = 3;
    private static final int SLOT_REFERENCE_COUNT = 4;

    /** A table with more rows finds them through a map. */
    private static final int MAX_SCANNED_ROW_COUNT = 16;

    private static final State[] STATES = State.values();

    /** The fields of a {@link Position} that are unset in most rows. */
    record Details(
            @Nullable Lineage plannedLineage,
            @Nullable PendingCommit pendingCommit,
            @Nullable PendingCommit earlierCommit,
            @Nullable Checkpoint awaitedCheckpoint,
            @Nullable Overlap overlap,
            long deletedEndOffset,
            long clampedEndOffset,
            int requiredRevision) {
        static final Details NONE = new Details(null, null, null, null, null, 0, 0, 0);
    }

    private long[] values = {};
    private @Nullable Object[] references = {};

    /** By row and slot. It is null until the group has a transactional checkpoint. */
    private long @Nullable [] transactionTimes;

    /** By row, the offset and leader epoch of the unclamped position. Both arrays are null while no row has one. */
    private long @Nullable [] unclampedValues;

    private @Nullable Uuid @Nullable [] unclampedTopicIds;
    private int unclampedCount;
    private @Nullable Object2IntMap<TopicPartition> indexes;
    private int slotCount = 1;
    private int capacity;
    private int indexLimit;
    private int rowCount;

    int getIndexLimit() {
        return indexLimit;
    }

    int getRowCount() {
        return rowCount;
    }

    boolean hasRow(int index) {
        return index < indexLimit && references[locateReference(index, PARTITION)] != null;
    }

    int findIndex(TopicPartition partition) {
        if (indexes != null) {
            return indexes.getOrDefault(partition, -1);
        }
        for (int index = 0; index < indexLimit; index++) {
            if (partition.equals(references[locateReference(index, PARTITION)])) {
                return index;
            }
        }
        return -1;
    }

    int addRow(Position position) {
        int index = rowCount == indexLimit ? indexLimit : 0;
        while (hasRow(index)) {
            index++;
        }
        if (index == capacity) {
            resize(capacity + 1 + (capacity < MAX_SCANNED_ROW_COUNT ? 0 : capacity / 4), slotCount);
        }
        indexLimit = Math.max(indexLimit, index + 1);
        rowCount++;
        references[locateReference(index, PARTITION)] = position.partition;
        if (indexes != null) {
            indexes.put(position.partition, index);
        } else if (rowCount > MAX_SCANNED_ROW_COUNT) {
            Object2IntMap<TopicPartition> map = new Object2IntOpenHashMap<>();
            IntStream.range(0, indexLimit).filter(this::hasRow).forEach(row -> map.put(getPartition(row), row));
            indexes = map;
        }
        writeRow(index, position);
        return index;
    }

    void removeRow(int index) {
        writeRow(index, new Position(getPartition(index)));
        if (indexes != null) {
            indexes.removeInt(getPartition(index));
        }
        references[locateReference(index, PARTITION)] = null;
        rowCount--;
    }

    Position readRow(int index) {
        Position position = new Position(getPartition(index));
        position.offset = getValue(index, OFFSET);
        position.recordOffset = getValue(index, RECORD_OFFSET);
        position.recordTimestampMs = getValue(index, RECORD_TIMESTAMP);
        position.lastCommitOffset = getValue(index, LAST_COMMIT_OFFSET);
        position.lastCommitTimeMs = getValue(index, LAST_COMMIT_TIME);
        position.flags = getFlags(index);
        position.state = getState(index);
        position.resetCount = getResetCount(index);
        position.metadataHash = getMetadataHash(index);
        position.lineage = getLineage(index);
        position.topicId = getTopicId(index);
        Details details = getDetails(index);
        position.plannedLineage = details.plannedLineage;
        position.pendingCommit = details.pendingCommit;
        position.earlierCommit = details.earlierCommit;
        position.awaitedCheckpoint = details.awaitedCheckpoint;
        position.overlap = details.overlap;
        position.deletedEndOffset = details.deletedEndOffset;
        position.clampedEndOffset = details.clampedEndOffset;
        position.requiredRevision = details.requiredRevision;
        position.unclamped = findUnclamped(index);
        position.checkpoints = readCheckpoints(index);
        return position;
    }

    List<Checkpoint> readCheckpoints(int index) {
        int count = countCheckpoints(index);
        return switch (count) {
            case 0 -> List.of();
            case 1 -> List.of(readCheckpoint(index, 0));
            case 2 -> List.of(readCheckpoint(index, 0), readCheckpoint(index, 1));
            default -> {
                Checkpoint[] checkpoints = new Checkpoint[count];
                Arrays.setAll(checkpoints, slot -> readCheckpoint(index, slot));
                yield List.of(checkpoints);
            }
        };
    }

    void writeRow(int index, Position position) {
        if (position.checkpoints.size() > slotCount) {
            resize(capacity, position.checkpoints.size());
        }
        for (int slot = 0; slot < slotCount; slot++) {
            if (slot < position.checkpoints.size()) {
                writeCheckpoint(index, slot, position.checkpoints.get(slot));
            } else {
                int start = locateSlotReference(index, slot, 0);
                Arrays.fill(references, start, start + SLOT_REFERENCE_COUNT, null);
            }
        }
        writeFields(index, position);
    }

    /** Like {@link #writeRow} if the row has the checkpoints of {@code position}. */
    void writeFields(int index, Position position) {
        setValue(index, OFFSET, position.offset);
        setValue(index, RECORD_OFFSET, position.recordOffset);
        setValue(index, RECORD_TIMESTAMP, position.recordTimestampMs);
        setValue(index, LAST_COMMIT_OFFSET, position.lastCommitOffset);
        setValue(index, LAST_COMMIT_TIME, position.lastCommitTimeMs);
        setPacked(index, position.flags, position.state, position.resetCount, position.metadataHash);
        references[locateReference(index, LINEAGE)] = shareLineage(index, position.lineage);
        references[locateReference(index, TOPIC_ID)] = position.topicId;
        Details details = new Details(
                position.plannedLineage,
                position.pendingCommit,
                position.earlierCommit,
                position.awaitedCheckpoint,
                position.overlap,
                position.deletedEndOffset,
                position.clampedEndOffset,
                position.requiredRevision);
        references[locateReference(index, DETAILS)] = details.equals(Details.NONE) ? null : details;
        OriginPosition unclamped = position.unclamped;
        if (unclamped == null) {
            clearUnclamped(index);
        } else {
            setUnclamped(index, unclamped.topicId(), unclamped.leaderEpoch(), unclamped.offset());
        }
    }

    long getValue(int index, int field) {
        return values[locateValue(index, field)];
    }

    void setValue(int index, int field, long value) {
        values[locateValue(index, field)] = value;
    }

    int getFlags(int index) {
        return (int) getValue(index, PACKED) & FLAG_MASK;
    }

    State getState(int index) {
        return STATES[(int) (getValue(index, PACKED) >> STATE_SHIFT) & FIELD_MASK];
    }

    int getResetCount(int index) {
        return (int) (getValue(index, PACKED) >> RESET_COUNT_SHIFT) & FIELD_MASK;
    }

    void setResetCount(int index, int resetCount) {
        long others = getValue(index, PACKED) & ~((long) FIELD_MASK << RESET_COUNT_SHIFT);
        setValue(index, PACKED, others | ((long) resetCount << RESET_COUNT_SHIFT));
    }

    int getMetadataHash(int index) {
        return (int) (getValue(index, PACKED) >> Integer.SIZE);
    }

    @SuppressWarnings("EnumOrdinal") // The row holds the ordinal.
    private void setPacked(int index, int flags, State state, int resetCount, int metadataHash) {
        long fields = ((long) state.ordinal() << STATE_SHIFT) | ((long) resetCount << RESET_COUNT_SHIFT);
        setValue(index, PACKED, flags | fields | ((long) metadataHash << Integer.SIZE));
    }

    void setMetadataHash(int index, int metadataHash) {
        setValue(
                index,
                PACKED,
                Integer.toUnsignedLong((int) getValue(index, PACKED)) | ((long) metadataHash << Integer.SIZE));
    }

    /** Returns the slot that {@link FastPath#prepare} has found since the row was last written, or -1. */
    int getLeadingSlot(int index) {
        return ((int) (getValue(index, PACKED) >> LEADING_SLOT_SHIFT) & FIELD_MASK) - 1;
    }

    void setLeadingSlot(int index, int slot) {
        long field = slot < FIELD_MASK ? slot + 1L : 0;
        long others = getValue(index, PACKED) & ~((long) FIELD_MASK << LEADING_SLOT_SHIFT);
        setValue(index, PACKED, others | (field << LEADING_SLOT_SHIFT));
    }

    /** Returns whether {@code template} differs from the checkpoint in {@code slot} only in what an advance changes. */
    boolean matchesTemplate(int index, int slot, Checkpoint template) {
        Progress progress = template.progress();
        List<OriginGap> gaps = getGaps(index, slot);
        boolean matches = getOriginEpoch(index, slot) == progress.position().leaderEpoch()
                && getHistoryId(index, slot) == progress.historyId()
                && getStaleEpoch(index, slot) == progress.staleEpoch()
                && isExact(index, slot) == progress.exact()
                && (gaps == null) == (progress.gaps() == null)
                && (gaps == null || gaps.isEmpty())
                && progress.listGaps().isEmpty()
                && getOriginId(index, slot).equals(progress.position().topicId())
                && getVersion(index, slot).equals(template.version());
        if (matches && !isSameInstance(getVersion(index, slot), template.version())) {
            // Comparing two equal instances allocates iterators.
            references[locateSlotReference(index, slot, SLOT_VERSION)] = template.version();
        }
        return matches;
    }

    @SuppressWarnings("ReferenceEquality")
    private static boolean isSameInstance(Object first, Object second) {
        return first == second;
    }

    TopicPartition getPartition(int index) {
        return (TopicPartition) Objects.requireNonNull(references[locateReference(index, PARTITION)]);
    }

    Lineage getLineage(int index) {
        return (Lineage) Objects.requireNonNull(references[locateReference(index, LINEAGE)]);
    }

    @Nullable
    Uuid getTopicId(int index) {
        return (Uuid) references[locateReference(index, TOPIC_ID)];
    }

    boolean hasDetails(int index) {
        return references[locateReference(index, DETAILS)] != null;
    }

    /** Sets or, if {@code commit} is null, ends the pending commit of a row that has no other details. */
    void setPendingCommit(int index, @Nullable PendingCommit commit) {
        references[locateReference(index, DETAILS)] =
                commit == null ? null : new Details(null, commit, null, null, null, 0, 0, 0);
        long packed = getValue(index, PACKED);
        long converted = Position.toMask(Flag.CONVERTED);
        setValue(index, PACKED, commit == null ? packed | converted : packed & ~converted);
    }

    Details getDetails(int index) {
        return Objects.requireNonNullElse((Details) references[locateReference(index, DETAILS)], Details.NONE);
    }

    @Nullable
    Uuid findUnclampedTopicId(int index) {
        return unclampedTopicIds == null ? null : unclampedTopicIds[index];
    }

    @Nullable
    OriginPosition findUnclamped(int index) {
        Uuid topicId = findUnclampedTopicId(index);
        return topicId == null || unclampedValues == null
                ? null
                : new OriginPosition(topicId, (int) unclampedValues[2 * index + 1], unclampedValues[2 * index]);
    }

    boolean hasFlag(int index, Flag flag) {
        return (getFlags(index) & Position.toMask(flag)) != 0;
    }

    boolean hasOffset(int index) {
        State state = getState(index);
        return (state == State.COMMITTED || state == State.TRANSLATED) && !hasFlag(index, Flag.UNVERIFIED);
    }

    void setUnclamped(int index, Uuid topicId, int leaderEpoch, long offset) {
        if (unclampedValues == null || unclampedTopicIds == null) {
            unclampedValues = new long[2 * capacity];
            unclampedTopicIds = new Uuid[capacity];
        }
        unclampedCount += unclampedTopicIds[index] == null ? 1 : 0;
        unclampedTopicIds[index] = topicId;
        unclampedValues[2 * index] = offset;
        unclampedValues[2 * index + 1] = leaderEpoch;
    }

    void clearUnclamped(int index) {
        if (unclampedTopicIds != null && unclampedTopicIds[index] != null) {
            unclampedTopicIds[index] = null;
            if (--unclampedCount == 0) {
                unclampedTopicIds = null;
                unclampedValues = null;
            }
        }
    }

    int countCheckpoints(int index) {
        int count = 0;
        while (count < slotCount && references[locateSlotReference(index, count, SLOT_VERSION)] != null) {
            count++;
        }
        return count;
    }

    Version getVersion(int index, int slot) {
        return (Version) Objects.requireNonNull(references[locateSlotReference(index, slot, SLOT_VERSION)]);
    }

    Uuid getOriginId(int index, int slot) {
        return (Uuid) Objects.requireNonNull(references[locateSlotReference(index, slot, SLOT_TOPIC_ID)]);
    }

    @SuppressWarnings("unchecked") // Only writeCheckpoint sets this reference.
    @Nullable
    List<OriginGap> getGaps(int index, int slot) {
        return (List<OriginGap>) references[locateSlotReference(index, slot, SLOT_GAPS)];
    }

    String getMetadata(int index, int slot) {
        return (String) Objects.requireNonNull(references[locateSlotReference(index, slot, SLOT_METADATA)]);
    }

    int sumMetadataLengths(int index) {
        int length = 0;
        for (int slot = countCheckpoints(index) - 1; slot >= 0; slot--) {
            length += getMetadata(index, slot).length();
        }
        Details details = getDetails(index);
        return length + getMetadataLength(details.pendingCommit()) + getMetadataLength(details.earlierCommit());
    }

    private static int getMetadataLength(@Nullable PendingCommit commit) {
        return commit == null ? 0 : commit.metadata().length();
    }

    long getOriginOffset(int index, int slot) {
        return values[locateSlotValue(index, slot, SLOT_OFFSET)];
    }

    long getHistoryId(int index, int slot) {
        return values[locateSlotValue(index, slot, SLOT_HISTORY_ID)];
    }

    int getOriginEpoch(int index, int slot) {
        return (int) (values[locateSlotValue(index, slot, SLOT_EPOCHS)] >> Integer.SIZE);
    }

    int getStaleEpoch(int index, int slot) {
        return (int) values[locateSlotValue(index, slot, SLOT_EPOCHS)] >> 1;
    }

    boolean isExact(int index, int slot) {
        return (values[locateSlotValue(index, slot, SLOT_EPOCHS)] & 1) != 0;
    }

    long getTransactionTimeMs(int index, int slot) {
        return transactionTimes == null ? 0 : transactionTimes[index * slotCount + slot];
    }

    /** Sets the fields of a checkpoint that an advance changes. */
    void setAdvance(int index, int slot, long offset, String metadata, long transactionTimeMs) {
        values[locateSlotValue(index, slot, SLOT_OFFSET)] = offset;
        int metadataIndex = locateSlotReference(index, slot, SLOT_METADATA);
        if (!metadata.equals(references[metadataIndex])) {
            references[metadataIndex] = metadata.isEmpty() ? "" : metadata;
        }
        if (transactionTimes == null && transactionTimeMs != 0) {
            transactionTimes = new long[capacity * slotCount];
        }
        if (transactionTimes != null) {
            transactionTimes[index * slotCount + slot] = transactionTimeMs;
        }
    }

    Checkpoint readCheckpoint(int index, int slot) {
        Progress progress = new Progress(
                new OriginPosition(getOriginId(index, slot), getOriginEpoch(index, slot), getOriginOffset(index, slot)),
                getHistoryId(index, slot),
                isExact(index, slot),
                getGaps(index, slot),
                getStaleEpoch(index, slot));
        return new Checkpoint(
                getVersion(index, slot), progress, getMetadata(index, slot), getTransactionTimeMs(index, slot));
    }

    private void writeCheckpoint(int index, int slot, Checkpoint checkpoint) {
        Progress progress = checkpoint.progress();
        List<OriginGap> gaps = progress.gaps();
        references[locateSlotReference(index, slot, SLOT_VERSION)] = shareVersion(index, checkpoint.version());
        references[locateSlotReference(index, slot, SLOT_TOPIC_ID)] =
                progress.position().topicId();
        references[locateSlotReference(index, slot, SLOT_GAPS)] = gaps != null && gaps.isEmpty() ? List.of() : gaps;
        values[locateSlotValue(index, slot, SLOT_HISTORY_ID)] = progress.historyId();
        values[locateSlotValue(index, slot, SLOT_EPOCHS)] =
                ((long) progress.position().leaderEpoch() << Integer.SIZE)
                        | Integer.toUnsignedLong((progress.staleEpoch() << 1) | (progress.exact() ? 1 : 0));
        setAdvance(index, slot, progress.position().offset(), checkpoint.metadata(), checkpoint.transactionTimeMs());
    }

    /** Returns an equal instance of this row or the previous one. The positions of one commit have equal versions. */
    private Version shareVersion(int index, Version version) {
        for (int row = Math.max(0, index - 1); row <= index; row++) {
            for (int slot = countCheckpoints(row) - 1; slot >= 0; slot--) {
                if (version.equals(getVersion(row, slot))) {
                    return getVersion(row, slot);
                }
            }
        }
        Lineage lineage = shareLineage(index, version.lineage());
        return isSameInstance(lineage, version.lineage()) ? version : version.withLineage(lineage);
    }

    private Lineage shareLineage(int index, Lineage lineage) {
        for (int slot = countCheckpoints(index) - 1; slot >= 0; slot--) {
            if (lineage.equals(getVersion(index, slot).lineage())) {
                return getVersion(index, slot).lineage();
            }
        }
        return lineage.equals(Lineage.ROOT) ? Lineage.ROOT : lineage;
    }

    private void resize(int newCapacity, int newSlotCount) {
        int valueCount = VALUE_COUNT + slotCount * SLOT_VALUE_COUNT;
        int referenceCount = REFERENCE_COUNT + slotCount * SLOT_REFERENCE_COUNT;
        int newValueCount = VALUE_COUNT + newSlotCount * SLOT_VALUE_COUNT;
        int newReferenceCount = REFERENCE_COUNT + newSlotCount * SLOT_REFERENCE_COUNT;
        values = copyRows(values, valueCount, new long[newCapacity * newValueCount], newValueCount);
        references =
                copyRows(references, referenceCount, new Object[newCapacity * newReferenceCount], newReferenceCount);
        if (transactionTimes != null) {
            transactionTimes =
                    copyRows(transactionTimes, slotCount, new long[newCapacity * newSlotCount], newSlotCount);
        }
        if (unclampedValues != null && unclampedTopicIds != null) {
            unclampedValues = Arrays.copyOf(unclampedValues, 2 * newCapacity);
            unclampedTopicIds = Arrays.copyOf(unclampedTopicIds, newCapacity);
        }
        capacity = newCapacity;
        slotCount = newSlotCount;
    }

    private <T> T copyRows(T source, int rowLength, T target, int newRowLength) {
        for (int index = 0; index < indexLimit; index++) {
            System.arraycopy(source, index * rowLength, target, index * newRowLength, rowLength);
        }
        return target;
    }

    private int locateValue(int index, int field) {
        return index * (VALUE_COUNT + slotCount * SLOT_VALUE_COUNT) + field;
    }

    private int locateSlotValue(int index, int slot, int field) {
        return locateValue(index, VALUE_COUNT + slot * SLOT_VALUE_COUNT + field);
    }

    private int locateReference(int index, int field) {
        return index * (REFERENCE_COUNT + slotCount * SLOT_REFERENCE_COUNT) + field;
    }

    private int locateSlotReference(int index, int slot, int field) {
        return locateReference(index, REFERENCE_COUNT + slot * SLOT_REFERENCE_COUNT + field);
    }
}
