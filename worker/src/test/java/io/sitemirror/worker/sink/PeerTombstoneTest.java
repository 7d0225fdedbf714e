package io.sitemirror.worker.sink;

import static io.sitemirror.worker.sink.LongerCopyReporter.LONGER_COPY_AT_PEER;
import static io.sitemirror.worker.sink.status.PartitionProblems.POSSIBLE_MISSED_TOMBSTONES;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.sink.ThreeSiteFixture.Site;
import io.sitemirror.worker.testing.SimulatedLog;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.apache.kafka.common.header.Header;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy that gets records of a compacted topic from its peer keeps no deleted key, and waits only where it could. */
class PeerTombstoneTest {
    private static final Duration TOMBSTONE_RETENTION = Duration.ofSeconds(60);
    private static final long TIMESTAMP_AGE_MS = 600_000;
    private static final ProducerIdentity PRODUCER = new ProducerIdentity("application", 1, (short) 0);

    private final ThreeSiteFixture sites = new ThreeSiteFixture(new Random(1), 1, "compact", true);
    private final SimulatedLog origin = sites.north.getLog(0);

    @BeforeEach
    void copyTwoKeys() {
        sites.east.setTombstoneRetention(TOMBSTONE_RETENTION);
        sites.harbor.setTombstoneRetention(TOMBSTONE_RETENTION);
        commitKey(1);
        commitKey(2);
        sites.advanceMillis(TOMBSTONE_RETENTION.toMillis() + 5_000);
        assertThat(readLiveKeys(sites.harbor)).containsExactly(1, 2);
    }

    @AfterEach
    void closeSites() {
        sites.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void copyThatWasFilledFromAStalePeerIsRepaired(boolean restarts) {
        sites.isolate(sites.north);
        expireFirstKey();
        sites.harbor.recreateCopy();
        sites.advanceMillis(10_000);
        assertThat(readLiveKeys(sites.harbor)).containsExactly(1, 2);
        if (restarts) {
            sites.harbor.restartWorkers();
        }
        sites.heal(sites.north, sites.harbor);
        sites.advanceMillis(20_000);

        assertThat(readLiveKeys(sites.harbor)).containsExactly(2, 3);
        assertThat(sites.harbor.getProblemKinds()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void passesTransactionMarkersInThePeersCopy(boolean peerRestarts) {
        sites.isolate(sites.harbor);
        commitKey(3);
        commitKey(4);
        sites.advanceMillis(15_000);
        if (peerRestarts) {
            sites.east.restartWorkers();
        }
        loseNorth();

        assertThat(readLiveKeys(sites.harbor)).containsExactly(1, 2, 3, 4);
        assertThat(sites.harbor.getProblemKinds()).doesNotContain(LONGER_COPY_AT_PEER, POSSIBLE_MISSED_TOMBSTONES);
    }

    @Test
    void getsTheTombstonesThatThePeerHasInferred() {
        sites.isolate(sites.harbor);
        sites.isolate(sites.east);
        expireFirstKey();
        sites.heal(sites.north, sites.east);
        sites.advanceMillis(20_000);
        loseNorth();

        assertThat(readLiveKeys(sites.harbor)).containsExactly(2, 3);
        assertThat(sites.harbor.getProblemKinds()).doesNotContain(LONGER_COPY_AT_PEER, POSSIBLE_MISSED_TOMBSTONES);
    }

    /** East has never had the deleted key, so it has no tombstone for it. */
    @Test
    void waitsForTheOriginIfThePeerWasFilledAfterATombstoneExpired() {
        sites.isolate(sites.harbor);
        expireFirstKey();
        sites.east.recreateCopy();
        sites.advanceMillis(20_000);

        assertHarborWaitsForNorth();
    }

    @Test
    void waitsForTheOriginIfThePeerHasReportedAMissedTombstone() {
        sites.isolate(sites.harbor);
        expireFirstKey();
        sites.east.problems.reportDataLoss(POSSIBLE_MISSED_TOMBSTONES, ThreeSiteFixture.COPY + "-0", "cause", "fix");

        assertHarborWaitsForNorth();
    }

    /** A copy with another start position may never have had the key. */
    @Test
    void waitsForTheOriginIfThePeerMayHaveStartedLate() {
        RemoteTopic copy = sites.east.catalog.get().remoteTopics().get(ThreeSiteFixture.COPY);
        sites.east.catalog.set(new TopicCatalog(
                true,
                Map.of(),
                Map.of(copy.name(), copy.withHistory(copy.history().withLateStart())),
                Map.of()));
        sites.isolate(sites.harbor);
        expireFirstKey();

        assertHarborWaitsForNorth();
    }

    private void assertHarborWaitsForNorth() {
        commitKey(4);
        sites.advanceMillis(5_000);
        loseNorth();
        assertThat(readLiveKeys(sites.harbor)).doesNotContain(4);
        assertThat(sites.harbor.getProblemKinds()).contains(LONGER_COPY_AT_PEER);

        sites.network.healAll();
        sites.advanceMillis(20_000);
        assertThat(readLiveKeys(sites.harbor)).containsExactly(2, 3, 4);
    }

    /** Deletes key 1 and writes key 3. The origin's cleaner then removes the tombstone. */
    private void expireFirstKey() {
        sites.advanceMillis(4_000);
        origin.appendRecords(List.of(createRecord(1, null)));
        commitKey(3);
        sites.advanceMillis(TOMBSTONE_RETENTION.toMillis() + 5_000);
        origin.compact(record -> record.key().get(record.key().position()) == 1);
    }

    /** Harbor's new owner does not know when its copy was last current. */
    private void loseNorth() {
        sites.isolate(sites.north);
        sites.harbor.restartWorkers();
        sites.heal(sites.east, sites.harbor);
        sites.advanceMillis(20_000);
    }

    private void commitKey(int key) {
        origin.appendTransactionalRecords(PRODUCER, List.of(createRecord(key, ByteBuffer.allocate(1))));
        origin.appendMarker(PRODUCER, true);
    }

    private LogRecord createRecord(int key, ByteBuffer value) {
        long timestamp = sites.simulation.getCurrentTimeMillis() - TIMESTAMP_AGE_MS;
        return new LogRecord(0, timestamp, ByteBuffer.wrap(new byte[] {(byte) key}), value, new Header[0]);
    }

    private static Set<Integer> readLiveKeys(Site site) {
        Set<Integer> keys = new TreeSet<>();
        for (LogRecord record : site.getLog(0).getRecordHistory()) {
            int key = record.key().get(record.key().position());
            if (record.value() == null) {
                keys.remove(key);
            } else {
                keys.add(key);
            }
        }
        return keys;
    }
}
