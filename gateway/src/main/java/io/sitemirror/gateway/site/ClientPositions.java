package io.sitemirror.gateway.site;

import io.sitemirror.gateway.monitoring.CloseReason;
import io.sitemirror.gateway.transport.CloseException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * What links the requests of one client ID across its connections to the active site. Fetch and ListOffsets name no group.
 * Several consumers can share an ID, so each result is the one that passes the fewest records. Thread-safe.
 */
public final class ClientPositions {
    /** The result of {@link #findStart} for a position that no open connection has fetched. */
    public static final long UNKNOWN_START = Long.MAX_VALUE;

    private static final int MAX_ENTRY_COUNT = 1_000_000;
    private static final int MAX_DELETED_START_COUNT = 1_000;

    /** The heap that a run and the rest of its consumer's state in that partition need, rounded up. */
    private static final int HEAP_BYTES_PER_RUN = 1 << 10;

    /** A hash keeps the entry of a long client ID small. A collision has the effect of a shared ID. */
    private record Key(int clientIdHash, TopicPartition partition) {
        Key(String clientId, TopicPartition partition) {
            this(clientId.hashCode(), partition);
        }
    }

    private final AtomicInteger runCount = new AtomicInteger();
    private final long maxRunCount;
    private final Map<Key, List<FetchRun>> runs = new ConcurrentHashMap<>();
    private final Set<Key> outOfRangeKeys = ConcurrentHashMap.newKeySet();
    private final Map<Key, List<Long>> deletedStarts = new ConcurrentHashMap<>();
    private final Set<Key> interruptedChecks = ConcurrentHashMap.newKeySet();
    private final Map<Key, Long> checkpoints = new ConcurrentHashMap<>();

    /** The runs of all connections may use {@code heapBytes}. */
    public ClientPositions(long heapBytes) {
        maxRunCount = heapBytes / HEAP_BYTES_PER_RUN;
    }

    /**
     * Records where a connection has begun to fetch. It must call {@link #removeRun} when it closes.
     *
     * @throws CompletionException with a {@link CloseException} if the heap for runs is exhausted. The close also frees the partitions that it no longer fetches.
     */
    public FetchRun addRun(String clientId, TopicPartition partition, long position) {
        if (runCount.incrementAndGet() > maxRunCount) {
            runCount.decrementAndGet();
            throw new CompletionException(new CloseException(
                    CloseReason.MEMORY,
                    "All connections together have fetched the limit of " + maxRunCount + " partitions"));
        }
        FetchRun run = new FetchRun(position);
        runs.merge(
                new Key(clientId, partition),
                List.of(run),
                (known, added) -> Stream.concat(known.stream(), added.stream()).toList());
        return run;
    }

    public void removeRun(String clientId, TopicPartition partition, FetchRun run) {
        runCount.decrementAndGet();
        runs.computeIfPresent(new Key(clientId, partition), (key, known) -> {
            List<FetchRun> others =
                    known.stream().filter(other -> !other.equals(run)).toList();
            return others.isEmpty() ? null : others;
        });
    }

    /** Returns the position from which a client that is at {@code position} has received its records from this site. */
    public long findStart(String clientId, TopicPartition partition, long position) {
        return findRuns(clientId, partition, position)
                .mapToLong(FetchRun::getStartPosition)
                .max()
                .orElse(UNKNOWN_START);
    }

    /** Returns the lowest position that an open connection has reached, or {@link #UNKNOWN_START}. */
    public long findLowestPosition(String clientId, TopicPartition partition) {
        return runs.getOrDefault(new Key(clientId, partition), List.of()).stream()
                .mapToLong(FetchRun::getEndPosition)
                .min()
                .orElse(UNKNOWN_START);
    }

    /** Returns each consumer that can be the one at {@code position} to {@code rewindPosition}, if it began after that. */
    public void requestRewind(String clientId, TopicPartition partition, long position, long rewindPosition) {
        findRuns(clientId, partition, position).forEach(run -> run.requestRewind(rewindPosition));
    }

    /** Records that the client's position was deleted here. Its reset policy can then pass any record. */
    public void recordOutOfRange(String clientId, TopicPartition partition) {
        if (outOfRangeKeys.size() >= MAX_ENTRY_COUNT) {
            outOfRangeKeys.clear();
        }
        outOfRangeKeys.add(new Key(clientId, partition));
    }

    public boolean wasOutOfRange(String clientId, TopicPartition partition) {
        return outOfRangeKeys.contains(new Key(clientId, partition));
    }

    /** Returns whether an open connection fetches the partition, and none is out of range. */
    public boolean isInRange(String clientId, TopicPartition partition) {
        return runs.containsKey(new Key(clientId, partition)) && !isOutOfRange(clientId, partition);
    }

    /** Returns whether an open connection's position is out of range. */
    public boolean isOutOfRange(String clientId, TopicPartition partition) {
        return runs.getOrDefault(new Key(clientId, partition), List.of()).stream()
                .anyMatch(FetchRun::isOutOfRange);
    }

    /**
     * Returns whether a lookup of {@code latest} on {@code connection} is taken for the reset of a consumer that fetches on
     * another one. Each consumer has one such connection, so one that stays out of range does not mislead all with its ID.
     */
    public boolean claimReset(String clientId, TopicPartition partition, Object connection) {
        return runs.getOrDefault(new Key(clientId, partition), List.of()).stream()
                .anyMatch(run -> run.claimReset(connection));
    }

    /** Records that OffsetFetch has given a member a position below the log start, which it may reset without a fetch. */
    public void recordDeletedStart(String clientId, TopicPartition partition, long position) {
        if (deletedStarts.size() >= MAX_ENTRY_COUNT) {
            deletedStarts.clear();
            interruptedChecks.clear();
        }
        deletedStarts.merge(
                new Key(clientId, partition),
                List.of(position),
                (known, added) -> Stream.concat(added.stream(), known.stream())
                        .limit(MAX_DELETED_START_COUNT)
                        .toList());
    }

    /** Removes one such record, and returns whether it existed. */
    public boolean takeDeletedStart(String clientId, TopicPartition partition) {
        AtomicBoolean found = new AtomicBoolean();
        deletedStarts.computeIfPresent(new Key(clientId, partition), (key, known) -> {
            found.set(true);
            return removeElement(known, known.size() - 1);
        });
        return found.get();
    }

    /** Records that a connection has ended after a lookup of the log end, which matters only while a deleted start is recorded. */
    public void recordInterruptedCheck(String clientId, TopicPartition partition) {
        Key key = new Key(clientId, partition);
        if (deletedStarts.containsKey(key) && interruptedChecks.size() < MAX_ENTRY_COUNT) {
            interruptedChecks.add(key);
        }
    }

    /** Returns whether the next lookup of the log end is a reset. The deleted start stays, because it can be another group's. */
    public boolean takeInterruptedCheck(String clientId, TopicPartition partition) {
        Key key = new Key(clientId, partition);
        return interruptedChecks.remove(key) && deletedStarts.containsKey(key);
    }

    /** Removes one deleted start at {@code position}, because a member has begun to fetch there. */
    public void removeDeletedStart(String clientId, TopicPartition partition, long position) {
        deletedStarts.computeIfPresent(
                new Key(clientId, partition), (key, known) -> removeElement(known, known.indexOf(position)));
    }

    /** Records that OffsetFetch has given the client a position beyond its group's committed offset. */
    public void recordCheckpoint(String clientId, TopicPartition partition, long position) {
        if (checkpoints.size() >= MAX_ENTRY_COUNT) {
            checkpoints.clear();
        }
        checkpoints.merge(new Key(clientId, partition), position, Math::max);
    }

    /** Returns the highest such position, or 0. */
    public long findCheckpoint(String clientId, TopicPartition partition) {
        return checkpoints.getOrDefault(new Key(clientId, partition), 0L);
    }

    /** Returns null instead of an empty list. {@code index} is -1 for no element. */
    private static @Nullable List<Long> removeElement(List<Long> positions, int index) {
        List<Long> result = new ArrayList<>(positions);
        if (index >= 0) {
            result.remove(index);
        }
        return result.isEmpty() ? null : result;
    }

    private Stream<FetchRun> findRuns(String clientId, TopicPartition partition, long position) {
        return runs.getOrDefault(new Key(clientId, partition), List.of()).stream()
                .filter(run -> run.includes(position));
    }
}
