package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.testing.KnownBug;
import io.sitemirror.worker.kafka.LeaderEpochs;
import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.testing.SimulatedLog;
import java.time.Duration;
import java.util.Optional;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A client keeps committing leader epoch 0, as Sarama does. The workers run the production translator. */
class StaleEpochRestartTest {
    private static final String GROUP = "billing";
    private static final OriginPartition PARTITION = new OriginPartition("north", "orders", 0);

    private final CopyingMesh mesh = new CopyingMesh(1);

    @ParameterizedTest
    @ValueSource(strings = {"north", "east"})
    void positionKeepsAdvancingAfterAllWorkersRestart(String siteName) {
        CopyingSite site = mesh.getSite(siteName);
        mesh.getSite("north").addPartition(PARTITION.topic());
        mesh.advanceSeconds(15);
        electWithEmptyEpoch(site);
        mesh.advanceSeconds(15);
        commitAndAssertTranslation(site);

        site.killWorkers();
        site.restoreWorkers();
        mesh.advanceSeconds(10);

        commitAndAssertTranslation(site);
    }

    @Test
    void positionKeepsAdvancingAfterTwoElectionsBetweenTwoSamples() {
        CopyingSite site = mesh.getSite("north");
        site.addPartition(PARTITION.topic());
        mesh.advanceSeconds(15);
        SimulatedLog log = site.findLog(PARTITION).log;
        log.setElectionPolicy(LeaderEpochs.ElectionPolicy.CLEAN_ONLY);
        log.electLeader();
        log.electLeader();
        log.removeLeaderEpoch(1);
        mesh.advanceSeconds(15);

        KnownBug.expectFailure("stale-epoch-after-two-elections", "but was: ", () -> commitAndAssertTranslation(site));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void workerThatMissedTheElectionUsesItsPeersSamples(boolean restarts) {
        CopyingSite site = mesh.getSite("north");
        site.addPartition(PARTITION.topic());
        mesh.advanceSeconds(15);
        if (restarts) {
            site.workers.get(0).process.kill();
        } else {
            site.workers.get(0).process.pause();
        }
        mesh.advanceSeconds(15);
        electWithEmptyEpoch(site);
        mesh.advanceSeconds(10);
        site.restoreWorkers();
        mesh.advanceSeconds(5);
        site.workers.get(1).process.kill();
        mesh.advanceSeconds(10);

        commitAndAssertTranslation(site);
    }

    @Test
    void commitThatPrecedesTheWorkersMetadataUpdateIsExact() {
        CopyingSite site = mesh.getSite("north");
        site.electionPolicy = LeaderEpochs.ElectionPolicy.CLEAN_ONLY;
        site.addPartition(PARTITION.topic());
        mesh.advanceSeconds(16);
        commitAndAssertTranslation(site);
        site.findLog(PARTITION).log.electLeader();
        mesh.advanceSeconds(2);

        commitAndAssertTranslation(site);
    }

    @Test
    void lastCommitIsConvertedAgainAfterAnElectionThatTheWorkerHadNotSeen() {
        CopyingSite site = mesh.getSite("north");
        site.addPartition(PARTITION.topic());
        site.findLog(PARTITION).log.setElectionPolicy(LeaderEpochs.ElectionPolicy.CLEAN_ONLY);
        mesh.advanceSeconds(16);
        commitAndAssertTranslation(site);
        // Without a stream, the new epoch gets its history ID only at the leader's next check.
        mesh.isolateSite(site);
        NumberedLog log = site.findLog(PARTITION);
        log.log.electLeader();
        log.appendRecords(5);
        mesh.simulation.schedule(Duration.ofSeconds(3), mesh::restoreAll);

        commitAndAssertTranslation(site);
    }
    /** The tail is written after the last sample, and its replacement has timestamps before the commit. */
    @ParameterizedTest
    @CsvSource({"16, 15", "18, 0", "19, 0"})
    void commitInATailThatIsLostInAnOutageKeepsItsEpoch(int startSeconds, int outageSeconds) {
        CopyingSite site = mesh.getSite("north");
        site.addPartition(PARTITION.topic());
        mesh.advanceSeconds(startSeconds);
        commitAndAssertTranslation(site);
        mesh.sites.forEach(each -> each.feedStalled = true);
        NumberedLog log = site.findLog(PARTITION);
        long sharedEndOffset = log.log.getEndOffset();
        int sharedEndIndex = log.getEndIndex();
        log.produceRecords(mesh.random);
        site.coordinator.commitOffset(
                GROUP, log.partition, new OffsetAndMetadata(log.toOffset(log.getEndIndex()), Optional.of(0), ""));
        mesh.advanceSeconds(1);

        site.cluster
                .getBrokers()
                .failBroker(
                        site.cluster.getBrokers().getLeaderId(log.partition), Duration.ofSeconds(outageSeconds + 1L));
        mesh.advanceSeconds(outageSeconds);
        log.log.electLeader();
        log.restoreBackup(sharedEndOffset);
        mesh.sites.forEach(each -> each.feedStalled = false);
        mesh.advanceSeconds(20);

        CopyingSite harbor = mesh.getSite("harbor");
        NumberedLog copy = harbor.findLog(PARTITION);
        assertThat(copy.toIndex(
                        harbor.coordinator.fetchOffset(GROUP, copy.partition).offset()))
                .isEqualTo(sharedEndIndex);
    }

    /** The log forgets the epoch between two clean elections, so only a worker's sample shows that it had a leader. */
    private void electWithEmptyEpoch(CopyingSite site) {
        SimulatedLog log = site.findLog(PARTITION).log;
        log.setElectionPolicy(LeaderEpochs.ElectionPolicy.CLEAN_ONLY);
        mesh.getSite("north").producedTopics.clear();
        mesh.advanceSeconds(2);
        log.electLeader();
        mesh.advanceSeconds(11);
        log.electLeader();
        log.removeLeaderEpoch(1);
        mesh.getSite("north").producedTopics.add(PARTITION.topic());
    }

    private void commitAndAssertTranslation(CopyingSite site) {
        NumberedLog log = site.findLog(PARTITION);
        int index = log.getEndIndex();
        site.coordinator.commitOffset(
                GROUP, log.partition, new OffsetAndMetadata(log.toOffset(index), Optional.of(0), ""));
        mesh.advanceSeconds(10);

        CopyingSite harbor = mesh.getSite("harbor");
        NumberedLog copy = harbor.findLog(PARTITION);
        GroupRecord.OffsetCommit translation = harbor.coordinator.fetchOffset(GROUP, copy.partition);
        assertThat(copy.toIndex(translation.offset())).isEqualTo(index);
    }
}
