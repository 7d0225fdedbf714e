package io.sitemirror.worker.position.store;

import com.google.protobuf.ByteString;
import io.sitemirror.client.ClampedPosition;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.position.session.ShardPosition;
import io.sitemirror.worker.position.session.ShardSession;
import io.sitemirror.worker.position.session.WriteDelay;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Keeps the shard's partition of {@link ClampedPosition#TOPIC} equal to the unclamped values of its state. */
public final class ClampedStore {
    private record StaleValue(long originOffset, long replacingRevision) {}

    private final StoredState state;
    private final FencedPartition partition;

    /** The highest origin offset that clients may still read for a position whose value was lowered or deleted. */
    private final Map<ShardPosition, StaleValue> staleValues = new HashMap<>();

    private boolean loaded;

    /** {@code onStored} runs when a write has become durable. */
    public ClampedStore(ShardSession session, StoredState state, Runnable onStored) {
        this.state = state;
        ByteString claimKey = ByteString.copyFrom(ClampedPosition.encodeKey(
                session.getControlGroup(), session.getShard().getOffsetsPartition()));
        partition = new FencedPartition(
                session, session.getShard().getClampedPartition(), claimKey, content -> {}, onStored);
    }

    public void startLoading() {
        partition.acquireClaim();
    }

    /** Returns whether the former owners' values have been compared with the state. */
    public boolean isLoaded() {
        return loaded;
    }

    /** Writes the changes of the state, which must have been replayed. */
    public void storeChanges() {
        staleValues.values().removeIf(stale -> partition.isDurable(stale.replacingRevision()));
        List<? extends ShardPosition> changedPositions = state.drainClampedChanges();
        if (!loaded && partition.isClaimed()) {
            loaded = true;
            changedPositions = state.streamPositions()
                    .filter(position -> position.getUnclamped() != null)
                    .toList();
            Set<ByteString> keys =
                    changedPositions.stream().map(ClampedStore::encodeKey).collect(Collectors.toSet());
            partition.deleteKeys(key -> !keys.contains(key));
        }
        changedPositions.forEach(this::restoreValue);
        sendChanges();
    }

    /** Sets the value of a translation that is about to be committed, until {@link #restoreValue}. */
    public void putValue(ShardPosition position, @Nullable OriginPosition unclamped, long committedOffset) {
        if (loaded) {
            ByteString key = encodeKey(position);
            ByteString previous = partition.findValue(key);
            long previousOffset = previous == null
                    ? -1
                    : ClampedPosition.decodeValue(previous.toByteArray())
                            .unclamped()
                            .offset();
            partition.putValue(
                    key,
                    unclamped == null
                            ? null
                            : ByteString.copyFrom(new ClampedPosition(unclamped, committedOffset).encodeValue()));
            if (previousOffset > (unclamped == null ? -1 : unclamped.offset())) {
                StaleValue stale = staleValues.get(position);
                staleValues.put(
                        position,
                        new StaleValue(
                                Math.max(previousOffset, stale == null ? -1 : stale.originOffset()),
                                partition.getRevision()));
            }
        }
    }

    /** Returns whether a client that starts at {@code start} could drop records because of a replaced value. */
    public boolean hasStaleValue(ShardPosition position, OriginPosition start) {
        StaleValue stale = staleValues.isEmpty() ? null : staleValues.get(position);
        return stale != null && stale.originOffset() > start.offset();
    }

    /** Sets the value that the state has. It applies only together with a committed offset. */
    public void restoreValue(ShardPosition position) {
        long offset = position.getCommittedOffset();
        putValue(position, offset == ShardPosition.NO_OFFSET ? null : position.getUnclamped(), offset);
    }

    public void sendChanges() {
        partition.sendChanges();
    }

    public long getSizeBytes() {
        return partition.getSizeBytes();
    }

    public long getRevision() {
        return partition.getRevision();
    }

    /** Returns the leader epoch of this owner's last durable batch, or -1. */
    public int getLeaderEpoch() {
        return partition.getLeaderEpoch();
    }

    public boolean isDurable(long revision) {
        return partition.isDurable(revision);
    }

    @Nullable
    public WriteDelay findDelay() {
        return partition.findDelay();
    }

    private static ByteString encodeKey(ShardPosition position) {
        return ByteString.copyFrom(ClampedPosition.encodeKey(position.getGroupName(), position.getPartition()));
    }
}
