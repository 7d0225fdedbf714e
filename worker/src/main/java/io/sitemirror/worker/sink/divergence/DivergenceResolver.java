package io.sitemirror.worker.sink.divergence;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.feed.OtherLastRecord;
import io.sitemirror.worker.feed.RecordFingerprint;
import io.sitemirror.worker.offsetsync.PartitionRecorder;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.topic.AdoptedPrefix;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Decides from the copy where a partition continues after a {@link Divergence}. */
public final class DivergenceResolver implements Cancellable {
    /**
     * The offsets that sinks have written, whether the topic is compacted, and the last record at the fence, which the
     * copy may no longer have. {@code prefix} precedes those offsets.
     */
    public record Copy(
            @Nullable AdoptedPrefix prefix,
            long endOffset,
            boolean compacted,
            @Nullable RecordFingerprint fencedLastRecord) {}

    /** The subscriber that received the divergence. */
    public interface Subscriber {
        @Nullable
        RecordFingerprint getLastRecord();

        /** Returns whether a restore of the origin is evident, and may reach below {@code position}. */
        boolean mayHaveOtherHistory(OriginPosition position, PartitionRecorder recorder);

        /** Continues at the same position, which later subscriptions validate by {@code record}. */
        void acceptLastRecord(OtherLastRecord record, boolean verified);

        /** Continues at {@code position}, which has the same offset and an earlier leader epoch. */
        void replaceLeaderEpoch(OriginPosition position, @Nullable RecordFingerprint lastCommonRecord);

        /** Continues at {@code resumePosition}, and reports the origin's loss of the given offsets. */
        void resolveDivergence(
                OriginPosition resumePosition,
                @Nullable RecordFingerprint lastCommonRecord,
                long firstLostOffset,
                long lostEndOffset);
    }

    private final SearchScope scope;
    private final Subscriber subscriber;
    private final Copy copy;
    private final Runnable beforeResolution;
    private @Nullable DivergenceSearch search;
    private Cancellable probe = () -> {};

    public DivergenceResolver(SearchScope scope, Subscriber subscriber, Copy copy, Runnable beforeResolution) {
        this.scope = scope;
        this.subscriber = subscriber;
        this.copy = copy;
        this.beforeResolution = beforeResolution;
    }

    public void start(Divergence divergence) {
        OtherLastRecord otherLastRecord = divergence.otherLastRecord();
        if (otherLastRecord != null && concernsAdoptedRecord(divergence, copy.prefix(), scope.recorder())) {
            createAdoptedSearch(divergence).startAtRecord(otherLastRecord.getOffset());
            return;
        }
        startSearch(divergence, result -> {
            if (otherLastRecord != null) {
                compareRecords(divergence.previous(), otherLastRecord, result.lastCommonRecord());
            } else if (copy.compacted()
                    && divergence.mayLackOnlyTheEpoch()
                    && result.resumePosition().offset() < divergence.previous().offset()) {
                probe = new EmptyRangeProbe(scope, result.resumePosition(), divergence.reported(), end -> {
                    if (end.isPresent()) {
                        beforeResolution.run();
                        subscriber.replaceLeaderEpoch(end.get(), result.lastCommonRecord());
                    } else {
                        rewindSubscriber(divergence, result);
                    }
                });
            } else {
                rewindSubscriber(divergence, result);
            }
        });
    }

    /** Returns whether {@code divergence} only names an origin record that precedes all those with a header in the copy. */
    public static boolean concernsAdoptedRecord(
            Divergence divergence, @Nullable AdoptedPrefix prefix, PartitionRecorder recorder) {
        OtherLastRecord record = divergence.otherLastRecord();
        return record != null && record.getOffset() < findAdoptedEnd(divergence, prefix, recorder);
    }

    /** Returns the origin offset below which the copy has only adopted records of the divergence's topic, or 0. */
    private static long findAdoptedEnd(
            Divergence divergence, @Nullable AdoptedPrefix prefix, PartitionRecorder recorder) {
        return prefix != null
                        && prefix.originEnd()
                                .topicId()
                                .equals(divergence.previous().topicId())
                ? Math.min(prefix.originEnd().offset(), recorder.getStreamStartOffset())
                : 0;
    }

    private AdoptedDivergenceSearch createAdoptedSearch(Divergence divergence) {
        AdoptedDivergenceSearch adoptedSearch =
                new AdoptedDivergenceSearch(scope, Objects.requireNonNull(copy.prefix()), result -> {
                    beforeResolution.run();
                    result.ifPresentOrElse(
                            end -> subscriber.resolveDivergence(
                                    end.position(),
                                    end.lastRecord(),
                                    end.position().offset(),
                                    divergence.previous().offset()),
                            () -> subscriber.acceptLastRecord(
                                    Objects.requireNonNull(divergence.otherLastRecord()), true));
                });
        probe = adoptedSearch;
        return adoptedSearch;
    }

    private void rewindSubscriber(Divergence divergence, DivergenceSearch.Result result) {
        OriginPosition retainedEnd = divergence.retainedEnd();
        long adoptedEnd = findAdoptedEnd(divergence, copy.prefix(), scope.recorder());
        if (retainedEnd != null && result.lastCommonRecord() == null && retainedEnd.offset() < adoptedEnd) {
            createAdoptedSearch(divergence).startInRange(retainedEnd, adoptedEnd);
            return;
        }
        beforeResolution.run();
        OriginPosition foundEnd = result.resumePosition();
        // Only a record that the search has found to be common outweighs the history IDs.
        if (retainedEnd != null && (foundEnd.leaderEpoch() < 0 || foundEnd.offset() < retainedEnd.offset())) {
            subscriber.resolveDivergence(
                    retainedEnd,
                    null,
                    retainedEnd.offset(),
                    divergence.previous().offset());
            return;
        }
        RecordFingerprint commonRecord = result.lastCommonRecord();
        long lostEndOffset = divergence.previous().offset();
        // A common record beyond the copy's position is in an earlier segment, and the later one is lost.
        long commonEndOffset = commonRecord == null || foundEnd.offset() > lostEndOffset
                ? 0
                : commonRecord.coordinates().offset() + 1;
        subscriber.resolveDivergence(
                foundEnd, commonRecord, Math.max(result.firstLostOffset(), commonEndOffset), lostEndOffset);
    }

    @Override
    public void cancel() {
        if (search != null) {
            search.cancel();
        }
        probe.cancel();
    }

    private void startSearch(Divergence divergence, Consumer<DivergenceSearch.Result> onResult) {
        search = new DivergenceSearch(scope, divergence, onResult);
        search.start(
                copy.prefix() == null ? 0 : copy.prefix().copyEndOffset(),
                copy.endOffset(),
                scope.recorder().getStreamStartOffset(),
                scope.recorder().getSegmentStartOffsets());
    }

    /** {@code copied} is the copy's last record up to the origin offset of {@code other}. */
    private void compareRecords(OriginPosition position, OtherLastRecord other, @Nullable RecordFingerprint copied) {
        boolean verified = other.fingerprint().equals(copied)
                || other.fingerprint().equals(copy.fencedLastRecord())
                || other.getOffset() < scope.recorder().getStreamStartOffset();
        // After a restore, a record that cannot be compared is copied again.
        if (verified
                || (mayHaveBeenRemoved(other, copied) && !subscriber.mayHaveOtherHistory(position, scope.recorder()))) {
            beforeResolution.run();
            subscriber.acceptLastRecord(other, verified);
        } else {
            start(new Divergence(
                    position, new OriginPosition(position.topicId(), OriginPosition.UNKNOWN_EPOCH, other.getOffset())));
        }
    }

    /**
     * Compaction removes a value only for a later record with its key, and the origin would then have removed it before
     * that record. So the copy can lack only a tombstone, or a value that a record of a lost tail has replaced.
     */
    private boolean mayHaveBeenRemoved(OtherLastRecord other, @Nullable RecordFingerprint copied) {
        if (copied != null && copied.coordinates().offset() == other.getOffset()) {
            return false;
        }
        RecordFingerprint claimed = subscriber.getLastRecord();
        boolean followsClaimedRecord = claimed == null
                || claimed.isUnknown()
                || other.getOffset() > claimed.coordinates().offset();
        DivergenceSearch completedSearch = Objects.requireNonNull(search);
        boolean compacted = completedSearch.hasGapAfterCommonRecord()
                || (copy.compacted() && completedSearch.hasPassedRecordBelow(other.getOffset()));
        return (copied == null && completedSearch.hasReachedDeletedRecords())
                || (compacted && (other.tombstone() || followsClaimedRecord));
    }
}
