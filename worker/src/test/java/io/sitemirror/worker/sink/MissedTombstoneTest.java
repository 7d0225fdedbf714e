package io.sitemirror.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.client.OriginPartition;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.config.StartPosition;
import io.sitemirror.worker.feed.FeedListener;
import io.sitemirror.worker.feed.FeedSubscription;
import io.sitemirror.worker.feed.InferredTombstone;
import io.sitemirror.worker.feed.OriginFeed;
import io.sitemirror.worker.feed.PackedRecords;
import io.sitemirror.worker.feed.RecordBlock;
import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.offsetsync.PartitionRecorder;
import io.sitemirror.worker.sink.divergence.SearchScope;
import io.sitemirror.worker.sink.status.RepairTooLargeException;
import io.sitemirror.worker.sink.tombstone.RepairBudget;
import io.sitemirror.worker.sink.tombstone.TombstoneRepair;
import io.sitemirror.worker.status.Problem;
import io.sitemirror.worker.testing.SimulatedLog;
import io.sitemirror.worker.testing.TestConfigs;
import io.sitemirror.worker.topic.AdoptedPrefix;
import io.sitemirror.worker.topic.CopyHistory;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.header.Header;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MissedTombstoneTest extends LinkedSinkScenario {
    private static final ByteBuffer VALUE = ByteBuffer.allocate(1);
    private static final String INCIDENT = "possible_missed_tombstones";

    private final AtomicBoolean incomplete = new AtomicBoolean();
    private final List<KafkaException> scanErrors = new ArrayList<>();

    @BeforeEach
    void createCompactedTopic() {
        target.productionSyncs = new ArrayList<>();
        createTopic(Map.of("cleanup.policy", "compact", "delete.retention.ms", "120000"));
        appendRecord(0, VALUE);
    }

    @ParameterizedTest
    @CsvSource({"3, true, 1", "3, false, 0", "1, true, 0"})
    void newOwnerDeletesTheKeysOfAGapThatIsOlderThanTheTombstoneRetention(
            int lagMinutes, boolean compacts, int expectedCount) {
        runSink();
        deleteKeyAndWait(lagMinutes, compacts);

        runSink();

        assertThat(listInferredKeys()).hasSize(expectedCount).allMatch(key -> key == 0);
        assertThat(getIncidentKinds()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"3, 1", "1, 0"})
    void ownerMeasuresTheLagFromWhenItWasCaughtUp(int lagMinutes, int expectedCount) {
        target.startOwner();
        target.advanceMillis(Duration.ofMinutes(5).toMillis());
        setPaused(true);
        deleteKeyAndWait(lagMinutes, true);

        setPaused(false);

        assertThat(copy.getRecordHistory()).hasSize(2 + expectedCount);
        assertThat(listInferredKeys()).hasSize(expectedCount);
    }

    @Test
    void keepsTheKeysThatTheOriginHasUpdatedOrWrittenAgain() {
        IntStream.range(1, 4).forEach(key -> appendRecord(key, VALUE));
        runSink();
        appendRecord(1, null);
        appendRecord(2, null);
        appendRecord(2, VALUE);
        appendRecord(3, VALUE);
        waitAndRemoveTombstones();

        runSink();

        assertThat(listInferredKeys()).containsExactly(1);
        assertThat(getLiveKeys(copy)).containsExactly(0, 2, 3);
    }

    @Test
    void deletesAKeyWhoseTombstoneTheOriginRemovesAfterTheScan() {
        appendRecord(1, VALUE);
        runSink();
        appendRecord(0, null);
        appendRecord(1, null);
        appendRecord(2, VALUE);
        target.advanceMillis(Duration.ofMinutes(3).toMillis());
        compactOrigin(3);
        target.feedFactory = process -> new OriginFeed() {
            private boolean scanned;

            @Override
            public FeedSubscription resume(OriginPartition partition, OriginPosition position, FeedListener listener) {
                compactOrigin(scanned ? Long.MAX_VALUE : 0);
                return lane.feed.resume(partition, position, listener);
            }

            @Override
            public FeedSubscription start(
                    OriginPartition partition, Uuid topicId, StartPosition start, FeedListener listener) {
                scanned = true;
                return lane.feed.start(partition, topicId, start, listener);
            }
        };

        runSink();

        assertThat(listInferredKeys()).containsExactly(0, 1);
    }

    /** The offsets of the tombstones are those of a marker and of a later leader epoch. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void copyThatEndsWithAnInferredTombstoneContinuesWithoutADivergence(boolean electsLeader) {
        appendRecord(1, VALUE);
        runSink();
        appendRecord(0, null);
        if (electsLeader) {
            origin.electLeader();
        }
        appendAbortedTransaction();
        waitAndRemoveTombstones();
        runSink();
        assertThat(listInferredKeys()).containsExactly(0);

        appendRecord(2, VALUE);
        runSink();

        assertThat(copy.getRecordHistory()).hasSize(4);
        assertThat(getLiveKeys(copy)).containsExactly(1, 2);
        assertThat(getIncidentKinds()).isEmpty();
    }

    /** The origin may have lost the keys before the divergence, so that the copy holds their only records. */
    @Test
    void keepsAndReportsTheKeysOfALostTail() {
        appendRecord(1, VALUE);
        runSink();
        origin.truncate(1);
        appendRecord(2, VALUE);
        runSink();
        appendRecord(2, null);
        appendRecord(3, VALUE);
        waitAndRemoveTombstones();

        runSink();

        assertThat(getLiveKeys(copy)).containsExactly(0, 1, 3);
        assertThat(getIncidentKinds()).contains(INCIDENT);
    }

    @Test
    void deletesAKeyWhoseValuePrecedesALostTail() {
        appendRecord(1, null);
        runSink();
        origin.truncate(1);
        appendRecord(2, VALUE);
        runSink();
        appendRecord(0, null);
        appendRecord(3, VALUE);
        waitAndRemoveTombstones();

        runSink();

        assertThat(getLiveKeys(copy)).containsExactly(2, 3);
        assertThat(getIncidentKinds()).doesNotContain(INCIDENT);
    }

    @Test
    void deletesAKeyWhoseValueWasAdopted() {
        copy.appendRecords(origin.getRecordHistory());
        OriginPosition progress = new OriginPosition(origin.getTopicId(), OriginPosition.UNKNOWN_EPOCH, 1);
        updateCopy(topic -> topic.withAdoptedPrefixes(Map.of(0, new AdoptedPrefix(1, progress))));
        appendRecord(1, VALUE);
        runSink();
        appendRecord(0, null);
        appendRecord(2, VALUE);
        waitAndRemoveTombstones();

        runSink();

        assertThat(getLiveKeys(copy)).containsExactly(1, 2);
        assertThat(getIncidentKinds()).isEmpty();
    }

    @Test
    void deletesAKeyOfAnOriginThatHasSinceStoppedCompacting() {
        runSink();
        deleteKeyAndWait(3, true);
        Map<String, String> configs = Map.of("cleanup.policy", "delete", "delete.retention.ms", "120000");
        OriginTopic uncompacted = new OriginTopic("north", "orders", origin.getTopicId(), 1, configs);
        updateCopy(topic -> new RemoteTopic(uncompacted, topic.name(), topic.topicId(), 1, 1_000, true)
                .withHistory(topic.history().withCompactionEnd(target.simulation.getCurrentTimeMillis())));

        runSink();

        assertThat(listInferredKeys()).containsExactly(0);
    }

    /** The hashes of 100 keys need 2,400 bytes. */
    @Test
    void scansTooManyKeysInShares() {
        TombstoneRepair repair = scanThreeDeletions(1_500);

        assertThat(repair.isScanComplete()).isTrue();
        RecordBlock gap = new RecordBlock(
                PackedRecords.packRecords(List.of()), "none", new OriginPosition(origin.getTopicId(), 0, 103), 103, 0);
        assertThat(repair.repairBlock(gap).records().size()).isEqualTo(3);
        assertThat(incomplete).isFalse();
        assertThat(scanErrors).isEmpty();
    }

    @Test
    void blocksBeforeTheGapIfTheMissedTombstonesExceedTheBudget() {
        TombstoneRepair repair = scanThreeDeletions(300);

        assertThat(repair.isScanComplete()).isFalse();
        assertThat(scanErrors).isNotEmpty().hasOnlyElementsOfType(RepairTooLargeException.class);
    }

    @Test
    void omitsARescanOnlyIfTombstonesBarelyOutlastAScan() {
        TombstoneRepair repair = scanThreeDeletions(1_500);

        assertThat(repair.isScanRecent(1)).isTrue();
        assertThat(repair.isScanRecent(60_000)).isFalse();
    }

    private TombstoneRepair scanThreeDeletions(long budgetBytes) {
        IntStream.range(1, 100).forEach(key -> appendRecord(key, VALUE));
        runSink();
        OriginPosition position = new OriginPosition(origin.getTopicId(), 0, origin.getEndOffset());
        IntStream.of(7, 8, 9).forEach(key -> appendRecord(key, null));
        waitAndRemoveTombstones();
        TombstoneRepair repair = new TombstoneRepair(
                target.simulation, new RepairBudget(budgetBytes), position, () -> incomplete.set(true));
        SearchScope scope = openCopy();

        for (int step = 0; step < 3_000 && !repair.isScanComplete(); step++) {
            repair.advanceScan(() -> scope, Map.of(), copy.getEndOffset(), () -> {});
            target.advanceMillis(10);
        }
        return repair;
    }

    @Test
    void keepsAKeyThatRetentionHasRemovedAtTheOrigin() {
        appendRecord(1, VALUE);
        runSink();
        appendRecord(1, null);
        appendRecord(2, VALUE);
        origin.deleteRecordsBefore(1);
        waitAndRemoveTombstones();

        runSink();

        assertThat(getLiveKeys(copy)).containsExactly(0, 2);
    }

    /** The owner is replaced, and the origin removes further tombstones, at a random time of the repair. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
    void copyEndsWithTheKeysOfItsOrigin(int seed) {
        Random random = new Random(seed);
        ByteBuffer value = ByteBuffer.allocate(200);
        Runnable appendRecords = () -> IntStream.range(0, 300)
                .forEach(index -> appendRecord(random.nextInt(120), random.nextInt(3) == 0 ? null : value));
        appendRecords.run();
        runSink();
        appendRecords.run();
        long firstRetainedOffset = origin.getEndOffset() - 150;
        target.advanceMillis(Duration.ofMinutes(3).toMillis());
        compactOrigin(firstRetainedOffset);

        int copiedCount = copy.getRecordHistory().size() + random.nextInt(40);
        SinkFixture.Worker owner = target.startOwner();
        for (int elapsedMs = 0; elapsedMs < 20_000 && copy.getRecordHistory().size() <= copiedCount; elapsedMs++) {
            target.advanceMillis(1);
        }
        compactOrigin(Long.MAX_VALUE);
        if (seed % 2 == 0) {
            owner.task().close();
            runSink();
        }
        target.advanceMillis(20_000);

        assertThat(getLiveKeys(copy)).isEqualTo(getLiveKeys(origin));
        assertThat(target.getCopiedHeaders(0))
                .extracting(OriginHeader::offset)
                .isSorted()
                .doesNotHaveDuplicates();
        assertThat(getIncidentKinds()).isEmpty();
    }

    @Test
    void newCopyMissesNoTombstone() {
        deleteKeyAndWait(3, true);
        updateCopy(topic -> topic.withHistory(new CopyHistory(false, 0, target.simulation.getCurrentTimeMillis())));

        runSink();

        assertThat(copy.getRecordHistory()).hasSize(1);
        assertThat(getIncidentKinds()).isEmpty();
    }

    private void updateCopy(UnaryOperator<RemoteTopic> change) {
        RemoteTopic topic = change.apply(target.catalog.get().remoteTopics().get(SinkFixture.COPY));
        target.catalog.set(new TopicCatalog(true, Map.of(), Map.of(topic.name(), topic), Map.of()));
    }

    private SearchScope openCopy() {
        TopicIdPartition partition = new TopicIdPartition(copy.getTopicId(), 0, SinkFixture.COPY);
        long endOffset = copy.getEndOffset();
        copy.appendMarker(new ProducerIdentity("test", 99, (short) 1), true);
        List<PartitionRecorder> recorders = new ArrayList<>();
        target.productionSyncs.get(0).recorder.open(partition, endOffset, 0, endOffset, null, Map.of(), recorders::add);
        target.advanceMillis(2_000);
        return new SearchScope(
                target.simulation,
                target.cluster.createLogReader(target.simulation),
                partition,
                recorders.get(0),
                lane.feed,
                new OriginPartition("north", "orders", 0),
                scanErrors::add);
    }

    @Test
    void ownerThatHasBeenBehindForTheTombstoneRetentionDoesNotTrustTimestamps() {
        long timestamp =
                target.simulation.getCurrentTimeMillis() + Duration.ofMinutes(2).toMillis();
        origin.appendRecords(
                List.of(new LogRecord(0, timestamp, ByteBuffer.wrap(new byte[] {0}), VALUE, new Header[0])));
        target.startOwner();
        target.advanceMillis(5_000);
        setPaused(true);
        appendRecord(0, null);
        appendRecord(1, VALUE);
        waitAndRemoveTombstones();

        setPaused(false);

        assertThat(getLiveKeys(copy)).containsExactly(1);
    }

    private void deleteKeyAndWait(int minutes, boolean compacts) {
        appendRecord(0, null);
        appendRecord(1, VALUE);
        target.advanceMillis(Duration.ofMinutes(minutes).toMillis());
        origin.compact(record -> compacts && record.offset() < 2);
    }

    private void waitAndRemoveTombstones() {
        target.advanceMillis(Duration.ofMinutes(3).toMillis());
        compactOrigin(Long.MAX_VALUE);
    }

    /** Removes the superseded records, and the tombstones below {@code tombstoneEndOffset}. */
    private void compactOrigin(long tombstoneEndOffset) {
        Map<ByteBuffer, Long> lastOffsets = new HashMap<>();
        origin.getRecordHistory().forEach(record -> lastOffsets.put(record.key(), record.offset()));
        origin.compact(record -> record.key() != null
                && (record.offset() < lastOffsets.get(record.key())
                        || (record.value() == null && record.offset() < tombstoneEndOffset)));
    }

    private List<Integer> listInferredKeys() {
        return copy.getRecordHistory().stream()
                .filter(record -> record.headers()[0].key().equals(InferredTombstone.HEADER_KEY))
                .map(MissedTombstoneTest::getKey)
                .toList();
    }

    private static Set<Integer> getLiveKeys(SimulatedLog log) {
        Set<Integer> keys = new TreeSet<>();
        for (LogBatch batch : log.getBatches(0, Integer.MAX_VALUE)) {
            for (LogRecord record : batch.readRecords()) {
                if (record.value() == null) {
                    keys.remove(getKey(record));
                } else {
                    keys.add(getKey(record));
                }
            }
        }
        return keys;
    }

    private static int getKey(LogRecord record) {
        return record.key().get(record.key().position());
    }

    private void setPaused(boolean paused) {
        target.config.set(TestConfigs.createThreeSites("topics: {rules: [{pattern: orders, paused: " + paused + "}]}"));
        target.advanceMillis(5_000);
    }

    private void appendRecord(int key, ByteBuffer value) {
        origin.appendRecords(List.of(new LogRecord(
                0,
                target.simulation.getCurrentTimeMillis(),
                ByteBuffer.wrap(new byte[] {(byte) key}),
                value,
                new Header[0])));
    }

    private List<String> getIncidentKinds() {
        return target.problems.getProblems().stream().map(Problem::kind).toList();
    }
}
