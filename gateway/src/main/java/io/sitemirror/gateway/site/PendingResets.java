package io.sitemirror.gateway.site;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * The consumers that are rewound by telling them that their position is out of range, and have not fetched at the earlier
 * position yet. Such a consumer asks for {@code latest}, possibly another gateway and after a switch, so it is told only once
 * all gateways can know its entry. Thread-safe.
 */
public final class PendingResets {
    /** The time for the other sites to store an entry, and for the other gateways to read it. */
    public static final long PROPAGATION_DELAY_MS = 2_000;

    private static final long WRITE_RETRY_DELAY_MS = 5_000;

    /** The entry of a consumer that never returns would replace {@code latest} for its client ID for good. */
    private static final long RETENTION_MS = Duration.ofDays(1).toMillis();

    private static final int MAX_ENTRY_COUNT = 100_000;

    /** A consumer and a virtual partition. */
    public record Key(int clientIdHash, String topic, int partition) {}

    /**
     * A stored entry. That with the highest {@code timeMs} applies.
     *
     * @param position null if the reset has ended
     */
    public record Reset(Key key, @Nullable Long position, long timeMs) {}

    /** Where the gateways of a route share their entries. It passes each stored one to {@link #applyReset}. */
    public interface Store {
        /** Starts a write, which can fail unnoticed. */
        void writeReset(Reset reset);

        /** Returns whether the entries that existed at the gateway's start have been read. */
        boolean isLoaded();
    }

    private record Entry(Reset reset, long arrivalMs) {}

    private final Map<Key, Entry> entries = new ConcurrentHashMap<>();
    private final Map<Key, Long> writeTimesMs = new ConcurrentHashMap<>();
    private final Store store;
    private final LongSupplier clockMs;

    /** {@code clockMs} is the wall clock. */
    public PendingResets(Store store, LongSupplier clockMs) {
        this.store = store;
        this.clockMs = clockMs;
    }

    /** Returns false while {@link #findPosition} may lack an entry. */
    public boolean isLoaded() {
        return store.isLoaded();
    }

    /** Stores a reset unless that is done, and returns whether the consumer may be told. */
    public boolean prepareReset(String clientId, TopicPartition virtualPartition, long position) {
        Key key = createKey(clientId, virtualPartition);
        long nowMs = clockMs.getAsLong();
        Entry entry = entries.get(key);
        Long pending = entry == null ? null : getPosition(entry);
        if (entry != null && pending != null && pending <= position) {
            return hasElapsed(entry.arrivalMs(), PROPAGATION_DELAY_MS);
        }
        Long writeTimeMs = writeTimesMs.get(key);
        if ((writeTimeMs == null || hasElapsed(writeTimeMs, WRITE_RETRY_DELAY_MS))
                && entries.size() + writeTimesMs.size() < MAX_ENTRY_COUNT) {
            writeTimesMs.put(key, nowMs);
            store.writeReset(createSuccessor(key, entry, position));
        }
        return false;
    }

    /** Returns the position to which a consumer with this client ID must be reset, or null. */
    public @Nullable Long findPosition(String clientId, TopicPartition virtualPartition) {
        Entry entry = entries.get(createKey(clientId, virtualPartition));
        return entry == null ? null : getPosition(entry);
    }

    /** Ends the reset if {@code position} passes none of its records. */
    public void recordSeek(String clientId, TopicPartition virtualPartition, long position) {
        Key key = createKey(clientId, virtualPartition);
        Entry entry = entries.get(key);
        Long pending = entry == null ? null : getPosition(entry);
        if (pending != null && position <= pending) {
            Reset end = createSuccessor(key, entry, null);
            applyReset(end);
            store.writeReset(end);
        }
    }

    /** Applies an entry that a site holds. Entries can arrive repeatedly, and in any order. */
    public void applyReset(Reset reset) {
        if (!isExpired(reset)) {
            entries.merge(
                    reset.key(),
                    new Entry(reset, clockMs.getAsLong()),
                    (known, added) -> reset.timeMs() > known.reset().timeMs() ? added : known);
            writeTimesMs.remove(reset.key());
        }
    }

    /** Frees the memory of expired entries and failed writes. */
    void removeExpiredEntries() {
        entries.values().removeIf(entry -> isExpired(entry.reset()));
        writeTimesMs.values().removeIf(timeMs -> hasElapsed(timeMs, WRITE_RETRY_DELAY_MS));
    }

    private Reset createSuccessor(Key key, @Nullable Entry previous, @Nullable Long position) {
        return new Reset(
                key,
                position,
                Math.max(
                        clockMs.getAsLong(),
                        previous == null ? 0 : previous.reset().timeMs() + 1));
    }

    private @Nullable Long getPosition(Entry entry) {
        return isExpired(entry.reset()) ? null : entry.reset().position();
    }

    private boolean isExpired(Reset reset) {
        return clockMs.getAsLong() - reset.timeMs() > RETENTION_MS;
    }

    /** A backward step of the clock ends the wait too. */
    private boolean hasElapsed(long startMs, long durationMs) {
        return Math.abs(clockMs.getAsLong() - startMs) >= durationMs;
    }

    private static Key createKey(String clientId, TopicPartition virtualPartition) {
        return new Key(clientId.hashCode(), virtualPartition.topic(), virtualPartition.partition());
    }
}
