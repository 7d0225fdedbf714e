package io.sitemirror.worker.sink;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.produce.ProduceBatch;
import io.sitemirror.worker.offsetsync.map.GapHeader;
import io.sitemirror.worker.offsetsync.store.SyncTopic;
import io.sitemirror.worker.sink.status.PartitionProblems;
import io.sitemirror.worker.testing.SimulatedLog;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/**
 * The oracle of one partition. Each committed record has a number and a parent, which is the record that preceded it at
 * the origin when it was written. Lost tails and recreations make that a tree.
 */
final class OriginHistoryModel {
    private static final ProducerIdentity PRODUCER = new ProducerIdentity("application", 1, (short) 0);
    private static final int KEY_COUNT = 12;
    private static final int ABORTED = -1;
    private static final int NO_PARENT = -1;

    private record Committed(int parent, OriginHeader coordinates, int key) {}

    private record Snapshot(int leaderEpoch, long historiesEndOffset) {}

    private record FormerLeader(SimulatedLog.Replica log, List<Integer> history, Map<Long, Snapshot> stableOffsets) {}

    private static final class Copy {
        final List<Integer> numbers = new ArrayList<>();
        final List<LogRecord> uncheckedRecords = new ArrayList<>();

        /** The checked records and their ancestors. */
        final BitSet passedNumbers = new BitSet();

        /** The records that the copy's retention or cleaner has removed. */
        final BitSet removedNumbers = new BitSet();

        /** The records that the copy has passed while their only holder was unreachable. */
        final BitSet excusedNumbers = new BitSet();

        /** The records that no site held when the origin returned. */
        final BitSet delayedNumbers = new BitSet();

        long nextOffset;
    }

    private final List<Committed> records = new ArrayList<>();

    /** The numbers of the origin's current history, including those that retention or compaction has removed. */
    private final List<Integer> history = new ArrayList<>();

    /** The offsets at which no transaction is open, with the state that a backup at that offset has. */
    private final NavigableMap<Long, Snapshot> stableOffsets = new TreeMap<>(Map.of(0L, new Snapshot(0, 0)));

    private final Set<Integer> deletedNumbers = new HashSet<>();
    private final Set<Integer> compactedNumbers = new HashSet<>();

    /** The records that the cleaner of a copy has removed. */
    private final BitSet supersededNumbers = new BitSet();

    private final Map<Uuid, Copy> copiesByTopicId = new HashMap<>();
    private final ThreeSiteFixture sites;
    private final int partition;

    /** The broker that the last unclean election has replaced. */
    private @Nullable FormerLeader formerLeader;

    OriginHistoryModel(ThreeSiteFixture sites, int partition) {
        this.sites = sites;
        this.partition = partition;
    }

    SimulatedLog getOriginLog() {
        return sites.north.getLog(partition);
    }

    int getIndex() {
        return partition;
    }

    OriginHeader getCoordinates(int number) {
        return records.get(number).coordinates();
    }

    int getRecordCount() {
        return records.size();
    }

    /** Removes the records that the cleaner of any site has removed for a later one with their key. */
    void removeSupersededNumbers(BitSet numbers) {
        compactedNumbers.forEach(numbers::clear);
        numbers.andNot(supersededNumbers);
    }

    void removeExcusedNumbers(ThreeSiteFixture.Site site, BitSet numbers) {
        numbers.andNot(readCopy(site).excusedNumbers);
        numbers.andNot(readCopy(site).delayedNumbers);
    }

    /** Returns the records of {@code holder} that {@code site} has passed while that was unreachable. */
    BitSet findPassedNumbers(ThreeSiteFixture.Site site, ThreeSiteFixture.Site holder) {
        BitSet numbers = getHeldNumbers(holder);
        numbers.and(readCopy(site).excusedNumbers);
        numbers.andNot(readCopy(site).delayedNumbers);
        removeSupersededNumbers(numbers);
        getCopiedNumbers(site).forEach(numbers::clear);
        return numbers;
    }

    /** Excuses {@code site} for the records that the origin no longer has, and returns whether it lacks any. */
    boolean excuseLostRecords(ThreeSiteFixture.Site site) {
        BitSet passed = new BitSet();
        passed.set(0, records.size());
        getCopiedNumbers(site).forEach(passed::clear);
        getOriginNumbers().forEach(passed::clear);
        readCopy(site).excusedNumbers.or(passed);
        return !passed.isEmpty();
    }

    /** Excuses all sites for the records that neither the origin nor any of them has now. */
    void excuseUncopiedRecords(List<ThreeSiteFixture.Site> survivors) {
        BitSet numbers = new BitSet();
        numbers.set(0, records.size());
        getOriginNumbers().forEach(numbers::clear);
        survivors.forEach(site -> getCopiedNumbers(site).forEach(numbers::clear));
        survivors.forEach(site -> readCopy(site).delayedNumbers.or(numbers));
    }

    /** Returns whether {@code holder} has a record that both the origin and {@code site} lack. */
    boolean hasOnlyCopyOfRecords(ThreeSiteFixture.Site holder, ThreeSiteFixture.Site site) {
        BitSet numbers = getHeldNumbers(holder);
        getCopiedNumbers(site).forEach(numbers::clear);
        getOriginNumbers().forEach(numbers::clear);
        return !numbers.isEmpty();
    }

    /** Returns the records that the copy at {@code site} holds now. */
    BitSet getHeldNumbers(ThreeSiteFixture.Site site) {
        Copy copy = readCopy(site);
        BitSet numbers = new BitSet();
        copy.numbers.forEach(numbers::set);
        numbers.andNot(copy.removedNumbers);
        return numbers;
    }

    /** Returns the records that the origin can serve. */
    List<Integer> getOriginNumbers() {
        return history.stream()
                .filter(number -> !deletedNumbers.contains(number) && !compactedNumbers.contains(number))
                .toList();
    }

    void appendRecords(int count) {
        getOriginLog().appendRecords(createRecords(count));
        addSnapshot();
    }

    void appendTransaction(int count, boolean commit) {
        getOriginLog()
                .appendTransactionalRecords(
                        PRODUCER, commit ? createRecords(count) : Collections.nCopies(count, createRecord(ABORTED, 0)));
        getOriginLog().appendMarker(PRODUCER, commit);
        addSnapshot();
    }

    /** Loses the origin's entries from about {@code offset} on. A restore also returns to the leader epoch at that offset. */
    void loseTail(long offset, boolean restore) {
        SimulatedLog log = getOriginLog();
        long endOffset = stableOffsets.ceilingKey(Math.max(offset, log.getStartOffset()));
        formerLeader = restore ? null : copyLeader();
        if (restore) {
            Snapshot snapshot = stableOffsets.get(endOffset);
            log.restoreSnapshot(endOffset, snapshot.leaderEpoch() + 1);
            findHistoriesLog().ifPresent(histories -> histories.truncate(snapshot.historiesEndOffset()));
        } else {
            log.truncate(endOffset);
        }
        endHistoryAt(endOffset);
    }

    /** Reverts the last unclean election by another one, which brings its lost tail back. */
    void electFormerLeader() {
        FormerLeader elected = Objects.requireNonNull(formerLeader);
        formerLeader = copyLeader();
        getOriginLog().electReplica(elected.log());
        getOriginLog().compact(record -> compactedNumbers.contains(getNumber(record)));
        history.clear();
        history.addAll(elected.history());
        stableOffsets.clear();
        stableOffsets.putAll(elected.stableOffsets());
    }

    private FormerLeader copyLeader() {
        return new FormerLeader(getOriginLog().copyReplica(), List.copyOf(history), Map.copyOf(stableOffsets));
    }

    /** Restores the log from an earlier backup than its history IDs. */
    void restoreOnlyLog(long endOffset, int leaderEpoch) {
        getOriginLog().restoreSnapshot(endOffset, leaderEpoch);
        endHistoryAt(endOffset);
    }

    void loseTailWithoutNewEpoch(long endOffset) {
        getOriginLog().restoreSnapshot(endOffset);
        endHistoryAt(endOffset);
    }

    private void addSnapshot() {
        stableOffsets.put(
                getOriginLog().getEndOffset(),
                new Snapshot(
                        getOriginLog().getLeaderEpoch(),
                        findHistoriesLog().map(SimulatedLog::getEndOffset).orElse(0L)));
    }

    private Optional<SimulatedLog> findHistoriesLog() {
        return Optional.ofNullable(sites.north.cluster.getLog(SyncTopic.HISTORIES));
    }

    private void endHistoryAt(long endOffset) {
        history.removeIf(number -> records.get(number).coordinates().offset() >= endOffset);
        stableOffsets.tailMap(endOffset, false).clear();
    }

    void deleteRecordsBefore(long offset) {
        long startOffset = stableOffsets.floorKey(offset);
        getOriginLog().deleteRecordsBefore(startOffset);
        history.stream()
                .filter(number -> records.get(number).coordinates().offset() < startOffset)
                .forEach(deletedNumbers::add);
    }

    void compactOrigin() {
        Map<Integer, Integer> lastNumbersByKey = new HashMap<>();
        history.forEach(number -> lastNumbersByKey.put(records.get(number).key(), number));
        history.stream()
                .filter(number -> !lastNumbersByKey.containsValue(number))
                .forEach(compactedNumbers::add);
        getOriginLog().compact(record -> compactedNumbers.contains(getNumber(record)));
    }

    void compactCopy(ThreeSiteFixture.Site site) {
        supersededNumbers.or(removeFromCopy(site, site.getLog(partition)::compactByKey));
    }

    void trimCopy(ThreeSiteFixture.Site site, long offset) {
        removeFromCopy(site, () -> site.getLog(partition).deleteRecordsBefore(offset));
    }

    /** Returns the records that {@code removal} has removed. */
    private BitSet removeFromCopy(ThreeSiteFixture.Site site, Runnable removal) {
        BitSet removed = getHeldNumbers(site);
        removal.run();
        SimulatedLog log = site.getLog(partition);
        log.getBatches(log.getStartOffset(), Integer.MAX_VALUE).stream()
                .filter(batch -> batch.producerId() >= 0)
                .flatMap(batch -> batch.readRecords().stream())
                .filter(record -> record.offset() >= log.getStartOffset())
                .forEach(record -> removed.clear(getNumber(record)));
        readCopy(site).removedNumbers.or(removed);
        return removed;
    }

    /** Returns whether a copy may lack a record although it has a later one of the same history. */
    private boolean maySkip(int number) {
        return compactedNumbers.contains(number)
                || deletedNumbers.contains(number)
                || supersededNumbers.get(number)
                || (!history.contains(number)
                        && copiesByTopicId.values().stream().anyMatch(copy -> copy.removedNumbers.get(number)));
    }

    /** Follows the deletion or recreation of the origin topic. */
    void startNewTopic() {
        history.clear();
        stableOffsets.tailMap(0L, false).clear();
    }

    /** Returns every record that the copy at {@code site} has held, as a {@code read_uncommitted} consumer sees them. */
    List<Integer> getCopiedNumbers(ThreeSiteFixture.Site site) {
        return readCopy(site).numbers;
    }

    /**
     * Checks P2 and P3 for the records that the copy has gained: each is unchanged, has one origin header, and follows all
     * its ancestors that the origin has not removed.
     */
    void checkCopy(ThreeSiteFixture.Site site, boolean allowsRepeats) {
        Copy copy = readCopy(site);
        // The site has reported that the records which could show a restore are removed.
        boolean allowsSkips = allowsRepeats && site.getProblemKinds().contains(PartitionProblems.ORIGIN_UNVERIFIED);
        for (LogRecord record : copy.uncheckedRecords) {
            int number = getNumber(record);
            checkRule(number != ABORTED, site, "is aborted", number);
            Header[] headers = record.headers();
            checkRule(
                    headers.length == 1 + GapHeader.countAddedHeaders(headers)
                            && headers[0].key().equals("source")
                            && OriginHeader.find(headers)
                                    .equals(Optional.of(records.get(number).coordinates())),
                    site,
                    "has wrong headers",
                    number);
            checkRule(allowsRepeats || !copy.passedNumbers.get(number), site, "is repeated or late", number);
            copy.passedNumbers.set(number);
            for (int ancestor = records.get(number).parent();
                    ancestor != NO_PARENT && !copy.passedNumbers.get(ancestor);
                    ancestor = records.get(ancestor).parent()) {
                copy.passedNumbers.set(ancestor);
                checkRule(allowsSkips || maySkip(ancestor), site, "is skipped", ancestor);
            }
        }
        copy.uncheckedRecords.clear();
    }

    private void checkRule(boolean satisfied, ThreeSiteFixture.Site site, String violation, int number) {
        if (!satisfied) {
            throw new AssertionError("Record %d %s %s in partition %d at %s: %s"
                    .formatted(
                            number,
                            number == ABORTED ? "" : getCoordinates(number),
                            violation,
                            partition,
                            site.name,
                            getCopiedNumbers(site)));
        }
    }

    private static int getNumber(LogRecord record) {
        return record.value().getInt(record.value().position());
    }

    private Copy readCopy(ThreeSiteFixture.Site site) {
        Copy copy = copiesByTopicId.computeIfAbsent(site.getLog(partition).getTopicId(), unused -> new Copy());
        for (LogBatch batch : site.getLog(partition).getBatches(copy.nextOffset, Integer.MAX_VALUE)) {
            // A batch without a producer ID is another application's.
            if (batch.producerId() >= 0) {
                List<LogRecord> batchRecords = batch.readRecords();
                copy.uncheckedRecords.addAll(batchRecords);
                batchRecords.forEach(record -> copy.numbers.add(getNumber(record)));
            }
            copy.nextOffset = batch.lastOffset() + 1;
        }
        return copy;
    }

    private List<LogRecord> createRecords(int count) {
        SimulatedLog log = getOriginLog();
        List<LogRecord> batch = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            int number = records.size();
            int key = number * number % KEY_COUNT;
            records.add(new Committed(
                    history.isEmpty() ? NO_PARENT : history.get(history.size() - 1),
                    new OriginHeader(log.getTopicId(), log.getLeaderEpoch(), log.getEndOffset() + index),
                    key));
            history.add(number);
            batch.add(createRecord(number, key));
        }
        return batch;
    }

    private LogRecord createRecord(int number, int key) {
        return new LogRecord(
                0,
                sites.simulation.getCurrentTimeMillis(),
                ByteBuffer.wrap(new byte[] {(byte) key}),
                ByteBuffer.allocate(100).putInt(0, number),
                new Header[] {ProduceBatch.createHeader("source", new byte[] {1})});
    }
}
