package io.sitemirror.worker.offsetsync.log;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.history.OriginHistory;
import io.sitemirror.worker.kafka.fetch.ProducerState;
import io.sitemirror.worker.offsetsync.DeletedEpochEnd;
import io.sitemirror.worker.offsetsync.SyncRecorder.DeletedRecord;
import io.sitemirror.worker.offsetsync.map.GapHeader;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.offsetsync.map.OffsetMapBuilder;
import io.sitemirror.worker.offsetsync.map.OffsetRange;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.topic.AdoptedPrefix;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes a stored offset map agree with the copy's log.
 *
 * <p>Log entries below the end of the map's local leader epoch cannot have been replaced since the map was stored, so
 * that part of the map is kept. The remainder is rebuilt from the records' headers.
 */
public final class MapRecovery implements Cancellable {
    private static final Duration RETRY_BACKOFF = Duration.ofMillis(100);

    /** A longer copy without any stored map is not read completely, because its sink waits for the result. */
    private static final long MAX_REBUILT_OFFSET_COUNT = 1_000;

    private static final long MIN_TAIL_OFFSET_COUNT = 16;

    private final PartitionReader reader;
    private final @Nullable AdoptedPrefix prefix;
    private final int leaderEpoch;
    private final long maxEndOffset;
    private final Consumer<OffsetMapBuilder> onRecovered;
    private long copiedEndOffset = Long.MAX_VALUE;
    private @Nullable DeletedRecord deletedRecord;
    private @Nullable Map<Long, ProducerState> producerStates;
    private @Nullable DeletedEpochEnd deletedEpochEnd;
    private long firstMarkedOffset = Long.MAX_VALUE;
    private Supplier<@Nullable OriginHistory> historySource = () -> OriginHistory.EMPTY;
    private boolean endsWithMarker;
    private boolean skipsLongInterval;
    private boolean cancelled;

    /** Recovers the map up to {@code maxEndOffset} or the end of {@code leaderEpoch}, whichever is lower. */
    public MapRecovery(
            PartitionReader reader,
            @Nullable AdoptedPrefix prefix,
            int leaderEpoch,
            long maxEndOffset,
            Consumer<OffsetMapBuilder> onRecovered) {
        this.reader = reader;
        this.prefix = prefix;
        this.leaderEpoch = leaderEpoch;
        this.maxEndOffset = maxEndOffset;
        this.onRecovered = onRecovered;
    }

    public void setDeletedRecord(@Nullable DeletedRecord record) {
        deletedRecord = record;
    }

    /** Sets the source of the origin's history, which is null while it loads. Only a long interval waits for it. */
    public void setHistorySource(Supplier<@Nullable OriginHistory> source) {
        historySource = source;
    }

    /** Lets {@code states} show a truncation below the log start. */
    public void setProducerStates(Map<Long, ProducerState> states) {
        producerStates = states;
    }

    /** Returns null unless the recovered map ends in a deleted leader epoch. Requires producer states. */
    public @Nullable DeletedEpochEnd getDeletedEpochEnd() {
        return deletedEpochEnd;
    }

    /** Returns the copy offset of the first gap that a replayed {@link GapHeader} had, or the maximum. */
    public long getFirstMarkedOffset() {
        return firstMarkedOffset;
    }

    public void ignoreHeadersFrom(long offset) {
        copiedEndOffset = offset;
    }

    /** Records that the last recovered offset holds the caller's marker. A map with a record there predates a restore. */
    public void expectFinalMarker() {
        endsWithMarker = true;
    }

    /** Leaves a long interval after the stored map unmapped, for a map that may be far behind the log. */
    public void skipLongInterval() {
        skipsLongInterval = true;
    }

    public void start(OffsetMap storedMap) {
        if (cancelled) {
            return;
        }
        deletedEpochEnd = null;
        int storedEpoch = storedMap.progress().localLeaderEpoch();
        reader.lookUpLogStart(logStartOffset -> reader.lookUpEpochEnd(leaderEpoch, epochEnd -> {
            long endOffset = Math.min(maxEndOffset, epochEnd.offset());
            if (endOffset < 0) {
                scheduleRetry(storedMap);
            } else if (endsWithMarker && storedEpoch == leaderEpoch && storedMap.getRecordsEndOffset() >= endOffset) {
                verifyLastRange(storedMap, logStartOffset, endOffset, endOffset);
            } else if (storedEpoch < 0 || storedEpoch == leaderEpoch) {
                replayHeaders(storedMap, logStartOffset, endOffset, endOffset);
            } else {
                reader.lookUpEpochEnd(storedEpoch, validEnd -> {
                    if (validEnd.leaderEpoch() == storedEpoch) {
                        replayHeaders(
                                storedMap,
                                logStartOffset,
                                findValidEnd(storedMap, logStartOffset, validEnd.offset()),
                                endOffset);
                    } else {
                        verifyLastRange(storedMap, logStartOffset, Math.min(validEnd.offset(), endOffset), endOffset);
                    }
                });
            }
        }));
    }

    @Override
    public void cancel() {
        cancelled = true;
        reader.cancelOperations();
    }

    /** An {@code epochEndOffset} at the log start is only an upper bound. */
    private long findValidEnd(OffsetMap storedMap, long logStartOffset, long epochEndOffset) {
        if (producerStates != null && logStartOffset > 0 && epochEndOffset <= logStartOffset) {
            deletedEpochEnd = DeletedEpochCheck.findEnd(storedMap, epochEndOffset, producerStates);
        }
        return deletedEpochEnd != null && deletedEpochEnd.hasLostRecords()
                ? deletedEpochEnd.validEndOffset()
                : epochEndOffset;
    }

    private void scheduleRetry(OffsetMap storedMap) {
        reader.schedule(RETRY_BACKOFF, () -> start(storedMap));
    }

    /**
     * Discards ranges until the last one agrees with the log. A log without the map's leader epoch can have other entries even
     * below the end of an earlier epoch, because a second unclean election restores what the first one removed.
     */
    private void verifyLastRange(OffsetMap storedMap, long logStartOffset, long validEndOffset, long endOffset) {
        OffsetRange range = storedMap.truncateTo(validEndOffset).getLastRange();
        if (range == null || range.getCopyEndOffset() <= logStartOffset) {
            replayHeaders(storedMap, logStartOffset, range == null ? 0 : range.getCopyEndOffset(), endOffset);
            return;
        }
        long lastOffset = range.getCopyEndOffset() - 1;
        AtomicBoolean confirmed = new AtomicBoolean();
        new Replay(storedMap, storedMap.withoutOffsets(), endOffset)
                .scanHeaders(
                        lastOffset,
                        (copyOffset, header) -> {
                            // If compaction removed the record, a later one shows that the log had it.
                            confirmed.set(Long.compare(copyOffset, lastOffset)
                                    == Long.compare(header.offset(), range.toOriginOffset(lastOffset)));
                            return false;
                        },
                        nextOffset -> {
                            if (confirmed.get()) {
                                replayHeaders(storedMap, logStartOffset, range.getCopyEndOffset(), endOffset);
                            } else {
                                verifyLastRange(storedMap, logStartOffset, range.copyOffset(), endOffset);
                            }
                        });
    }

    private void replayHeaders(OffsetMap storedMap, long logStartOffset, long validEndOffset, long endOffset) {
        OffsetMap validMap = storedMap.truncateTo(Math.min(endOffset, validEndOffset));
        long startOffset = Math.max(validMap.progress().copyEndOffset(), logStartOffset);
        if (prefix != null) {
            startOffset = Math.max(startOffset, prefix.copyEndOffset());
        }
        Replay replay = new Replay(storedMap, validMap, endOffset);
        replay.followsDeletedOffsets = logStartOffset > validMap.progress().copyEndOffset();
        if (deletedRecord != null
                && deletedRecord.copyOffset() >= validMap.progress().copyEndOffset()
                && deletedRecord.copyOffset() < logStartOffset
                && replay.builder.continuesSegment(deletedRecord.header())) {
            replay.replayRecord(deletedRecord.copyOffset(), deletedRecord.header());
        }
        if ((skipsLongInterval || storedMap.segments().isEmpty())
                && endOffset - startOffset > MAX_REBUILT_OFFSET_COUNT) {
            replay.replayEnds(startOffset);
        } else {
            replay.replayFrom(startOffset);
        }
    }

    private static boolean continuesEpoch(OriginHeader header, @Nullable OriginPosition originEnd) {
        return originEnd != null
                && header.topicId().equals(originEnd.topicId())
                && header.leaderEpoch() == originEnd.leaderEpoch()
                && header.offset() >= originEnd.offset();
    }

    private static boolean isEpochReused(OriginHistory history, OriginPosition position) {
        return history.listEntries().stream()
                        .filter(entry -> entry.topicId().equals(position.topicId())
                                && entry.leaderEpoch() == position.leaderEpoch())
                        .count()
                > 1;
    }

    private enum Probe {
        SAME_EPOCH,
        OTHER_EPOCH,
        NO_RECORD
    }

    /** One attempt to extend the valid part of a map to {@code endOffset}. */
    private final class Replay {
        private final OffsetMap storedMap;
        private final OffsetMap validMap;
        private final OffsetMapBuilder builder;
        private final long endOffset;
        /** The gaps of the record that is being replayed. */
        private @Nullable GapHeader recordGaps;

        private long repeatedOffset = -1;

        /** The first batch after the last record whose producer is not identified. */
        private long unknownOffset = Long.MAX_VALUE;

        /** Whether retention has deleted unmapped offsets before the next record. They may have held records. */
        private boolean followsDeletedOffsets;

        Replay(OffsetMap storedMap, OffsetMap validMap, long endOffset) {
            this.storedMap = storedMap;
            this.validMap = validMap;
            this.builder = new OffsetMapBuilder(validMap, leaderEpoch);
            this.endOffset = endOffset;
        }

        void replayFrom(long startOffset) {
            scanHeaders(
                    startOffset,
                    (copyOffset, header) -> {
                        if (builder.getCopyEndOffset() == validMap.progress().copyEndOffset()) {
                            repeatedOffset = validMap.findRepeatedOffset(header);
                        }
                        replayRecord(copyOffset, header);
                        return repeatedOffset < 0;
                    },
                    nextOffset -> {
                        if (repeatedOffset >= 0) {
                            // An owner whose map is lost copied records again that the log no longer had.
                            reader.lookUpLogStart(logStartOffset ->
                                    replayHeaders(storedMap, logStartOffset, repeatedOffset, endOffset));
                            return;
                        }
                        builder.advanceCopyEnd(Math.min(endOffset, unknownOffset), leaderEpoch);
                        builder.restoreTrailingProgress(storedMap);
                        if (prefix != null && builder.getOriginEnd() == null) {
                            builder.startSegment(prefix.originEnd());
                        }
                        onRecovered.accept(builder);
                    });
        }

        /**
         * Maps the first record, the tail and each change of the origin's topic or leader epoch, and leaves the offsets between
         * them to header searches. A lost tail ends at such a change, unless its replacement reuses the leader epoch.
         */
        void replayEnds(long startOffset) {
            replayUntilEpochChanges(startOffset, null);
        }

        /** Maps all records up to the first one that does not continue the leader epoch of {@code originEnd}. */
        private void replayUntilEpochChanges(long startOffset, @Nullable OriginPosition originEnd) {
            scanHeaders(
                    startOffset,
                    (copyOffset, header) -> {
                        replayRecord(copyOffset, header);
                        return continuesEpoch(header, originEnd);
                    },
                    this::skipEpoch);
        }

        private void skipEpoch(long mappedEndOffset) {
            OriginPosition originEnd = builder.getOriginEnd();
            OriginHistory history = historySource.get();
            if (originEnd == null || endOffset - mappedEndOffset <= MIN_TAIL_OFFSET_COUNT) {
                replayFrom(mappedEndOffset);
            } else if (history == null) {
                reader.schedule(RETRY_BACKOFF, () -> skipEpoch(mappedEndOffset));
            } else if (isEpochReused(history, originEnd)) {
                replayUntilEpochChanges(mappedEndOffset, originEnd);
            } else {
                skipToTail(mappedEndOffset, MIN_TAIL_OFFSET_COUNT);
            }
        }

        private void replayRecord(long copyOffset, OriginHeader header) {
            GapHeader gaps = recordGaps;
            if (unknownOffset < copyOffset || followsDeletedOffsets) {
                builder.skipTo(copyOffset);
            }
            // The record's writer has already resumed after any truncation.
            deletedEpochEnd = null;
            followsDeletedOffsets = false;
            unknownOffset = Long.MAX_VALUE;
            builder.restoreGaps(storedMap, copyOffset, header);
            if (gaps != null) {
                builder.restoreSegments(gaps, copyOffset);
                builder.restoreLosses(gaps.losses(), copyOffset, header);
            }
            builder.replayRecord(copyOffset, header);
            if (storedMap.segments().isEmpty()) {
                builder.markIncomplete(copyOffset);
            }
        }

        private void skipToTail(long mappedEndOffset, long tailOffsetCount) {
            if (endOffset - tailOffsetCount <= mappedEndOffset) {
                replayFrom(mappedEndOffset);
                return;
            }
            probeRecord(endOffset - tailOffsetCount, result -> {
                switch (result) {
                    case SAME_EPOCH -> replayFrom(builder.getCopyEndOffset());
                    case OTHER_EPOCH -> bisectEpoch(mappedEndOffset, endOffset - tailOffsetCount);
                    case NO_RECORD -> skipToTail(mappedEndOffset, 2 * tailOffsetCount);
                }
            });
        }

        /** The last mapped leader epoch has no record from {@code otherEpochOffset} on. */
        private void bisectEpoch(long mappedEndOffset, long otherEpochOffset) {
            if (otherEpochOffset - mappedEndOffset <= MAX_REBUILT_OFFSET_COUNT) {
                replayUntilEpochChanges(mappedEndOffset, builder.getOriginEnd());
                return;
            }
            long middleOffset = (mappedEndOffset + otherEpochOffset) / 2;
            probeRecord(middleOffset, result -> {
                if (result == Probe.SAME_EPOCH) {
                    bisectEpoch(builder.getCopyEndOffset(), otherEpochOffset);
                } else {
                    bisectEpoch(mappedEndOffset, middleOffset);
                }
            });
        }

        /** Skips to the first record from {@code startOffset} on if that continues the last mapped leader epoch. */
        private void probeRecord(long startOffset, Consumer<Probe> onResult) {
            AtomicReference<Probe> result = new AtomicReference<>(Probe.NO_RECORD);
            long formerUnknownOffset = unknownOffset;
            scanHeaders(
                    startOffset,
                    (copyOffset, header) -> {
                        boolean continues = continuesEpoch(header, builder.getOriginEnd());
                        result.set(continues ? Probe.SAME_EPOCH : Probe.OTHER_EPOCH);
                        unknownOffset = continues ? Long.MAX_VALUE : formerUnknownOffset;
                        if (continues) {
                            if (recordGaps != null) {
                                builder.restoreLosses(recordGaps.losses(), copyOffset, header);
                            }
                            builder.skipTo(copyOffset);
                            builder.addRecord(copyOffset, header.leaderEpoch(), header.offset());
                        }
                        return false;
                    },
                    nextOffset -> onResult.accept(Objects.requireNonNull(result.get())));
        }

        private void scanHeaders(
                long startOffset, BiPredicate<Long, OriginHeader> headerHandler, LongConsumer completionHandler) {
            if (startOffset >= Math.min(endOffset, copiedEndOffset)) {
                completionHandler.accept(endOffset);
                return;
            }
            CopiedBatchFilter filter = new CopiedBatchFilter(() -> validMap, copiedEndOffset);
            reader.scanHeaders(startOffset, endOffset, leaderEpoch, filter, new PartitionReader.HeaderListener() {
                @Override
                public boolean onHeader(long copyOffset, OriginHeader header) {
                    boolean continues = copyOffset >= copiedEndOffset || headerHandler.test(copyOffset, header);
                    recordGaps = null;
                    return continues;
                }

                @Override
                public void onGaps(GapHeader gaps) {
                    recordGaps = gaps;
                    firstMarkedOffset = Math.min(firstMarkedOffset, gaps.getFirstCopyOffset());
                }

                @Override
                public void onUnknownBatch(long copyOffset) {
                    unknownOffset = Math.min(unknownOffset, copyOffset);
                }

                @Override
                public boolean shouldFetch(long nextOffset) {
                    return true;
                }

                @Override
                public void onComplete(long nextOffset) {
                    completionHandler.accept(nextOffset);
                }

                @Override
                public void onLogChanged() {
                    scheduleRetry(storedMap);
                }
            });
        }
    }
}
