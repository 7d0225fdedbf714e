package io.sitemirror.worker.position.core;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.offsetsync.LocalPosition;
import io.sitemirror.worker.offsetsync.OriginGap;
import java.util.List;
import org.apache.kafka.common.Uuid;

/** One site's view of a partition of North. Its local offsets are the origin's times {@link #spacing}. */
final class SimulatedLog implements LogView {
    static final Uuid ORIGIN_ID = new Uuid(1, 1);
    static final int LEADER_EPOCH = 3;

    final int spacing;
    long timeMs;
    long originEndOffset = 1_000_000;
    Uuid localId = ORIGIN_ID;
    boolean firstImportExpected;
    boolean lookupsPending;

    SimulatedLog(int spacing) {
        this.spacing = spacing;
    }

    @Override
    public long getCurrentTimeMs() {
        return timeMs;
    }

    @Override
    public TopicView findTopic() {
        return new TopicView("north", "orders", ORIGIN_ID, localId, 2);
    }

    @Override
    public Uuid findTopicId() {
        return lookupsPending ? null : localId;
    }

    @Override
    public long getObservedCreationTimeMs() {
        return -1;
    }

    @Override
    public boolean isCopyName() {
        return spacing > 1;
    }

    @Override
    public boolean hasOpenCommit() {
        return false;
    }

    @Override
    public boolean isFirstImportExpected() {
        return firstImportExpected;
    }

    @Override
    public boolean isAmongAdoptedRecords(long offset) {
        return false;
    }

    @Override
    public boolean isCopiedFromEarliest() {
        return isCopyName();
    }

    @Override
    public boolean hasReached(Progress progress, Progress other) {
        return progress.position().offset() >= other.position().offset();
    }

    @Override
    public Progress convertCommit(
            long offset, int leaderEpoch, long timestampMs, int staleEpoch, List<Progress> previous) {
        return lookupsPending ? null : new Progress(toOrigin(offset), 7, true, isCopyName() ? List.of() : null, -1);
    }

    @Override
    public List<Progress> convertDeletedOffset(Uuid topicId, long offset) {
        return List.of();
    }

    @Override
    public OriginPosition toOrigin(long offset) {
        return new OriginPosition(ORIGIN_ID, LEADER_EPOCH, offset / spacing);
    }

    @Override
    public LocalPosition toLocal(OriginPosition position) {
        if (lookupsPending) {
            return null;
        }
        return position.offset() > originEndOffset
                ? new LocalPosition(originEndOffset * spacing, LocalPosition.Kind.CLAMPED)
                : new LocalPosition(position.offset() * spacing, LocalPosition.Kind.EXACT);
    }

    @Override
    public LocalPosition toLocal(Progress progress, long groupOffset, long readEndOffset) {
        return toLocal(progress.position());
    }

    @Override
    public List<OriginGap> findGaps() {
        return List.of();
    }

    @Override
    public long findDeletedAdoptedEnd(OriginPosition position) {
        return 0;
    }

    @Override
    public void locateAdoptedCommit(long offset) {
        throw new AssertionError("The log has no adopted records");
    }

    @Override
    public long findLogStart() {
        return 0;
    }

    @Override
    public long findLogStartAfterCommit() {
        return 0;
    }

    @Override
    public long watchLogStart(long offset) {
        return 0;
    }

    @Override
    public boolean hasDeletedRecords() {
        return false;
    }
}
