package io.sitemirror.gateway.site;

import com.google.protobuf.InvalidProtocolBufferException;
import io.sitemirror.worker.history.HistoryCodec;
import io.sitemirror.worker.history.HistoryEntry;
import io.sitemirror.worker.history.OriginHistory;
import io.sitemirror.worker.proto.StoredHistory;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * The history entries that this gateway has seen at any site since it started. A restored or rebuilt origin has lost the
 * entries from which its clients' positions are, and gets them from here before it serves one. Thread-safe.
 */
final class HistoryWitness {
    private static final byte FORMAT_VERSION = 1;

    /** Deleted topics stay, because their successors need a higher incarnation. The least recently used partition goes first. */
    private static final int MAX_PARTITION_COUNT = 500_000;

    private static final int MAX_ENTRY_COUNT = 2 * OriginHistory.MAX_ENTRY_COUNT;

    /** The entries of one origin partition. */
    static final class Entries {
        private volatile List<HistoryEntry> entries = List.of();
        private volatile int revision;

        List<HistoryEntry> getEntries() {
            return entries;
        }

        /** Changes whenever the incarnation of a record may have. */
        int getRevision() {
            return revision;
        }

        synchronized void addEntries(List<HistoryEntry> added) {
            Map<Long, HistoryEntry> merged = new LinkedHashMap<>();
            entries.forEach(entry -> merged.put(entry.id(), entry));
            Set<Long> renumberingIds = new HashSet<>();
            for (HistoryEntry entry : added) {
                HistoryEntry known = merged.get(entry.id());
                if (known == null ? !continuesChain(merged, entry) : known.incarnation() < entry.incarnation()) {
                    renumberingIds.add(entry.id());
                }
                merged.put(entry.id(), known == null ? entry : known.raiseIncarnation(entry.incarnation()));
            }
            List<HistoryEntry> sorted = new ArrayList<>(merged.values());
            sorted.sort(Comparator.comparingInt(HistoryEntry::incarnation)
                    .thenComparingInt(HistoryEntry::leaderEpoch)
                    .thenComparingLong(HistoryEntry::id));
            entries = List.copyOf(sorted.subList(Math.max(0, sorted.size() - MAX_ENTRY_COUNT), sorted.size()));
            // An entry that is evicted again must not invalidate the logs each time that it is added.
            if (entries.stream().anyMatch(entry -> renumberingIds.contains(entry.id()))) {
                revision = revision + 1;
            }
        }

        private static boolean continuesChain(Map<Long, HistoryEntry> known, HistoryEntry entry) {
            return known.values().stream()
                    .allMatch(other -> other.topicId().equals(entry.topicId())
                            && other.incarnation() == entry.incarnation()
                            && other.leaderEpoch() < entry.leaderEpoch());
        }
    }

    /** Reads one site's {@code __sitemirror.histories} on one thread. The record of a writer that lost a race is ignored. */
    final class Reader {
        private record Version(long generation, long nonce) {}

        private final Map<TopicPartition, Version> versions = new HashMap<>();
        private final Map<TopicPartition, OriginHistory> changes = new HashMap<>();
        private final String site;
        private long nextOffset;

        private Reader(String site) {
            this.site = site;
        }

        void applyRecord(ConsumerRecord<byte[], byte[]> record) {
            if (record.offset() < nextOffset) {
                versions.clear();
            }
            nextOffset = record.offset() + 1;
            ByteBuffer key = ByteBuffer.wrap(record.key());
            if (key.get() != FORMAT_VERSION) {
                return;
            }
            long nonce = key.getLong();
            int index = key.getInt();
            TopicPartition partition =
                    new TopicPartition(StandardCharsets.UTF_8.decode(key).toString(), index);
            Version current = versions.get(partition);
            if (record.value() == null) {
                if (current != null && current.nonce() == nonce) {
                    versions.remove(partition);
                }
                return;
            }
            try {
                StoredHistory stored = StoredHistory.parseFrom(record.value());
                if (current == null || stored.getGeneration() > current.generation()) {
                    versions.put(partition, new Version(stored.getGeneration(), nonce));
                    changes.put(partition, HistoryCodec.decodeHistory(stored.getHistory()));
                }
            } catch (InvalidProtocolBufferException e) {
                throw new UncheckedIOException(e);
            }
        }

        /** Must run only once the topic has been read to its end, because compaction can leave a lost race's record first. */
        void publishChanges() {
            changes.forEach((partition, history) -> getEntries(site, partition).addEntries(history.listEntries()));
            changes.clear();
        }
    }

    private final Map<TopicPartition, Entries> entriesByOrigin = new LinkedHashMap<>(16, 0.75f, true);
    private final Set<String> sites;

    HistoryWitness(Set<String> sites) {
        this.sites = Set.copyOf(sites);
    }

    Reader createReader(String site) {
        return new Reader(site);
    }

    /** Returns the entries of the origin of {@code partition}, which is an origin or a copy at {@code site}. */
    synchronized Entries getEntries(String site, TopicPartition partition) {
        int separatorIndex = partition.topic().indexOf('.');
        boolean copy = separatorIndex >= 0 && sites.contains(partition.topic().substring(0, separatorIndex));
        Entries entries = entriesByOrigin.computeIfAbsent(
                copy ? partition : new TopicPartition(site + "." + partition.topic(), partition.partition()),
                unused -> new Entries());
        if (entriesByOrigin.size() > MAX_PARTITION_COUNT) {
            entriesByOrigin.remove(entriesByOrigin.keySet().iterator().next());
        }
        return entries;
    }
}
