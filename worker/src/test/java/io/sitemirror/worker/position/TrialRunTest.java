package io.sitemirror.worker.position;

import static io.sitemirror.testing.KnownBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.kafka.group.GroupRecord;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Production runs at North. A trial under its ID at East is discarded in every partition, whichever client it uses. */
class TrialRunTest extends TwoPartitionScenario {
    private static final TopicPartition NEW_TOPIC = new TopicPartition("harbor.audit", 0);

    private Optional<Integer> leaderEpoch = Optional.of(0);
    private long productionPosition = 100;

    @ParameterizedTest
    @ValueSource(ints = {1, 9})
    void trialWithoutMembersAndLeaderEpochsIsDiscarded(int commitCount) {
        leaderEpoch = Optional.empty();
        commitPosition(north, IDLE, 50, leaderEpoch);
        runProduction(6);
        for (int count = 1; count <= commitCount; count++) {
            commitPosition(east, BUSY, 800 + count, leaderEpoch);
            commitPosition(east, IDLE, 800 + count, leaderEpoch);
            runProduction(1);
        }

        finishProduction();

        assertPositions(IDLE, 50, 50, 50);
    }

    /** The trial has fetched its offset before the last translation. */
    @Test
    void trialWhoseFirstCommitIsBehindATranslationIsDiscarded() {
        runProduction(6);
        commitPosition(east, BUSY, 103);
        runProduction(1);
        commitPosition(east, BUSY, 900);

        finishProduction();
    }

    @Test
    void trialOfAnAssignConsumerAtTheOwnerIsDiscarded() {
        configure("groups: {owners: [{pattern: billing, site: east}]}");
        commitPosition(east, BUSY, 100);
        mesh.advanceSeconds(10);
        runProduction(6);
        commitPosition(east, BUSY, 900);

        runProduction(7);
        mesh.advanceSeconds(10);

        assertPositions(BUSY, productionPosition, 900, productionPosition);
    }

    @Test
    void forwardResetOfAGroupWithLeaderEpochsIsNoTrial() {
        runProduction(6);
        commitPosition(east, BUSY, 900, Optional.empty());

        runProduction(10);
        mesh.advanceSeconds(10);

        assertPositions(BUSY, 900, 900, 900);
    }

    @Test
    void trialDoesNotShortenTheOverlapOfAResetInAnotherPartition() {
        configure("groups: {max-overlap: 60s}");
        joinGroup(north);
        commitPosition(north, IDLE, 50);
        runProduction(2);
        commitPosition(east, IDLE, 20, Optional.empty());
        runProduction(10);
        runMembers(east, 900);

        finishProduction();

        assertPositions(IDLE, 20, 20, 20);
    }

    @Test
    void partitionInWhichProductionHasOnlyATranslationKeepsIt() {
        runMembers(east, 100, 50);
        joinGroup(north);
        runProduction(2);
        runMembers(east, 900, 900);

        finishProduction();

        assertPositions(IDLE, 50, 50, 50);
    }

    @Test
    void idlePartitionOfAnAssignConsumerReturnsToItsCommit() {
        commitPosition(north, IDLE, 50);
        runProduction(6);
        commitPosition(east, BUSY, 900);
        commitPosition(east, IDLE, 900);

        finishProduction();

        assertPositions(IDLE, 50, 50, 50);
    }

    @Test
    void partitionThatTheTrialHasNotReadKeepsTheEarlierRunOfItsSite() {
        commitPosition(east, BUSY, 100);
        commitPosition(east, IDLE, 50);
        mesh.advanceSeconds(10);
        runProduction(6);
        commitPosition(east, BUSY, 900);

        finishProduction();

        assertPositions(IDLE, 50, 50, 50);
    }

    /** Production's first commit after the failback replaces its own commit, and so starts no run. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void partitionThatTheTrialHasNotReadKeepsACompletedMove(boolean commitsEpochs) {
        moveToEast(commitsEpochs);
        runProduction(6);
        commitPosition(east, BUSY, 900, leaderEpoch);

        finishProduction();

        expectFailure("trial-rewinds-earlier-move", "[20L, 20L, 20L]", () -> assertPositions(IDLE, 220, 220, 220));
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true", "true, true"})
    void partitionKeepsAMoveThatFailoverHasCompleted(boolean commitsEpochs, boolean trialReadsIt) {
        moveToEast(commitsEpochs);
        runFailover(north);
        runProduction(6);
        commitPosition(east, BUSY, 900, leaderEpoch);
        if (trialReadsIt) {
            commitPosition(east, IDLE, 900, leaderEpoch);
        }

        finishProduction();

        // The trial's checkpoint has replaced that of the move.
        long expected = trialReadsIt ? 20 : 220;
        assertPositions(IDLE, expected, expected, expected);
    }

    @Test
    void failoverToARunningProductionAcceptsNoTrial() {
        commitPosition(north, IDLE, 50);
        runProduction(6);
        commitPosition(east, IDLE, 900);
        runProduction(5);
        new SimulatedCommands(mesh, report -> {}).runFailover(north, GROUP, Duration.ofSeconds(2));
        runProduction(1);
        commitPosition(east, BUSY, 900);

        finishProduction();

        assertPositions(IDLE, 50, 50, 50);
    }

    @Test
    void pauseOfProductionAcceptsNoTrial() {
        commitPosition(north, IDLE, 50);
        runProduction(6);
        commitPosition(east, IDLE, 900);
        mesh.advanceSeconds(10);
        runProduction(6);
        commitPosition(east, BUSY, 900);

        finishProduction();

        assertPositions(IDLE, 50, 50, 50);
    }

    @Test
    void firstCommitAfterAPauseInOnePartitionAcceptsNoTrialInAnother() {
        setPartitionCount(3);
        commitPosition(north, IDLE, 50);
        commitPosition(north, 2, 50);
        runProduction(6);
        commitPosition(east, IDLE, 900);
        runProduction(2);
        commitPosition(east, BUSY, 900);
        mesh.advanceSeconds(2);
        commitPosition(north, 2, 51);

        finishProduction();

        assertPositions(IDLE, 50, 50, 50);
    }

    @Test
    void checkpointThatArrivesAfterTheOverrideIsDiscarded() {
        configure("groups: {max-overlap: 10s}");
        joinGroup(north);
        commitPosition(north, IDLE, 50);
        runProduction(2);
        commitPosition(east, BUSY, 900);
        runProduction(1);
        mesh.isolateSite(east);
        commitPosition(east, IDLE, 900);
        runProduction(10);
        mesh.restoreAll();

        finishProduction();

        expectFailure(
                "trial-kept-in-other-partitions",
                "but was: 900L",
                () -> assertThat(fetchPosition(north, IDLE)).isEqualTo(50));
    }

    @Test
    void caughtUpProductionThatRestartsBeforeItDiscoversATopicFindsItsLogStart() {
        joinGroup(north);
        runProduction(2);
        mesh.sites.forEach(site -> SeedingTest.addCopies(site, "audit"));
        runTrialInNewTopic(productionPosition);

        leaveGroup(north);

        expectFailure(
                "trial-kept-in-other-partitions",
                "but was: 50L",
                () -> assertThat(fetchNewTopicPosition(north)).isEqualTo(0));
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 400})
    void topicThatProductionHasNotDiscoveredReturnsToTheLogStart(int topicAgeSeconds) {
        joinGroup(north);
        runProduction(2);
        mesh.sites.forEach(site -> SeedingTest.addCopies(site, "audit"));
        mesh.advanceSeconds(topicAgeSeconds);
        runTrialInNewTopic(900);

        finishProduction();

        assertThat(fetchNewTopicPosition(north)).isZero();
        assertThat(fetchNewTopicPosition(east)).isZero();
    }

    @Test
    void topicThatReachesProductionAfterTheTrialStartsAtTheLogStart() {
        joinGroup(north);
        runProduction(2);
        SeedingTest.addCopies(east, "audit");
        runTrialInNewTopic(900);
        finishProduction();

        SeedingTest.addCopies(north, "audit");
        mesh.advanceSeconds(10);

        assertThat(fetchNewTopicPosition(north)).isZero();
    }

    @Test
    void productionThatDiscoversATopicDuringTheTrialFindsItsLogStart() {
        joinGroup(north);
        runProduction(2);
        mesh.sites.forEach(site -> SeedingTest.addCopies(site, "audit"));
        runTrialInNewTopic(900);
        assertThat(fetchNewTopicPosition(north)).isZero();

        // Members that have not subscribed within the time of a discovery do not read the topic.
        mesh.advanceSeconds(320);
        assertThat(fetchNewTopicPosition(north)).isEqualTo(50);
    }

    @Test
    void runThatReadsOnlyAnotherTopicIsNoTrial() {
        joinGroup(north);
        runProduction(2);
        mesh.sites.forEach(site -> SeedingTest.addCopies(site, "audit"));
        east.coordinator.setSubscribedTopics(GROUP, List.of(NEW_TOPIC.topic()));
        east.coordinator.commitOffset(
                GROUP, NEW_TOPIC, new OffsetAndMetadata(50 + east.getShift("harbor"), Optional.of(0), ""));

        mesh.advanceSeconds(5);

        assertThat(fetchNewTopicPosition(north)).isEqualTo(50);
    }

    /** Brokers show the same as in {@link #runThatReadsOnlyAnotherTopicIsNoTrial}, until production discovers the topic. */
    @Test
    void productionFindsTheLogStartOfTheOnlyTopicToWhichATrialSubscribes() {
        joinGroup(north);
        runProduction(2);
        mesh.sites.forEach(site -> SeedingTest.addCopies(site, "audit"));
        east.coordinator.setSubscribedTopics(GROUP, List.of(NEW_TOPIC.topic()));
        east.coordinator.commitOffset(
                GROUP, NEW_TOPIC, new OffsetAndMetadata(50 + east.getShift("harbor"), Optional.of(0), ""));
        mesh.advanceSeconds(3);
        leaveGroup(east);

        runProduction(7);

        expectFailure(
                "trial-kept-in-other-partitions",
                "but was: 50L",
                () -> assertThat(fetchNewTopicPosition(north)).isZero());
    }

    /** The trial assigns production's topics, and commits only where it has read a record. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void productionFindsTheLogStartOfANewTopicThatATrialAssigns(boolean commitsEpoch) {
        joinGroup(north);
        runProduction(2);
        mesh.sites.forEach(site -> SeedingTest.addCopies(site, "audit"));
        east.coordinator.commitOffset(
                GROUP,
                NEW_TOPIC,
                new OffsetAndMetadata(
                        50 + east.getShift("harbor"), commitsEpoch ? Optional.of(0) : Optional.empty(), ""));

        mesh.advanceSeconds(5);
        assertThat(fetchNewTopicPosition(north)).isZero();

        runProduction(10);
        assertThat(fetchNewTopicPosition(north)).isZero();
    }

    @Test
    void productionFindsTheLogStartOfANumberedSiblingThatATrialReadsAlone() {
        joinGroup(north);
        runProduction(2);
        mesh.sites.forEach(site -> SeedingTest.addCopies(site, "orders2"));
        TopicPartition sibling = new TopicPartition("harbor.orders2", 0);
        east.coordinator.setSubscribedTopics(GROUP, List.of(sibling.topic()));
        east.coordinator.commitOffset(
                GROUP, sibling, new OffsetAndMetadata(50 + east.getShift("harbor"), Optional.of(0), ""));

        mesh.advanceSeconds(5);

        assertThat(north.coordinator.fetchOffset(GROUP, sibling).offset()).isEqualTo(north.getShift("harbor"));
    }

    /** Production is caught up, so the trial commits only in the new topic. */
    @Test
    void productionThatDiscoversTheOnlyTopicOfATrialFindsItsLogStart() {
        joinGroup(north);
        runProduction(2);
        mesh.sites.forEach(site -> SeedingTest.addCopies(site, "audit"));
        east.coordinator.setSubscribedTopics(GROUP, List.of("north.orders", NEW_TOPIC.topic()));
        east.coordinator.commitOffset(
                GROUP, NEW_TOPIC, new OffsetAndMetadata(50 + east.getShift("harbor"), Optional.of(0), ""));

        mesh.advanceSeconds(5);
        assertThat(fetchNewTopicPosition(north)).isZero();

        leaveGroup(east);
        mesh.sites.forEach(SimulatedSite::killWorkers);
        mesh.restoreAll();
        runProduction(10);
        assertThat(fetchNewTopicPosition(north)).isZero();
    }

    private void moveToEast(boolean commitsEpochs) {
        leaderEpoch = commitsEpochs ? Optional.of(0) : Optional.empty();
        commitPosition(north, IDLE, 20, leaderEpoch);
        runProduction(1);
        mesh.advanceSeconds(10);
        commitPosition(east, IDLE, 220, leaderEpoch);
        mesh.advanceSeconds(10);
    }

    private void runTrialInNewTopic(long busyPosition) {
        east.coordinator.setSubscribedTopics(GROUP, List.of("north.orders", NEW_TOPIC.topic()));
        commitPosition(east, BUSY, busyPosition);
        east.coordinator.commitOffset(
                GROUP, NEW_TOPIC, new OffsetAndMetadata(50 + east.getShift("harbor"), Optional.of(0), ""));
        mesh.advanceSeconds(3);
        leaveGroup(east);
    }

    private long fetchNewTopicPosition(SimulatedSite site) {
        GroupRecord.OffsetCommit commit = site.coordinator.fetchOffset(GROUP, NEW_TOPIC);
        return commit == null ? -1 : commit.offset() - site.getShift("harbor");
    }

    private void runProduction(int commitCount) {
        for (int count = 0; count < commitCount; count++) {
            commitPosition(north, BUSY, ++productionPosition, leaderEpoch);
            mesh.advanceSeconds(2);
        }
    }

    /** Outlasts the trial's activity timeout by two commits, and stops long before {@code groups.max-overlap}. */
    private void finishProduction() {
        runProduction(7);
        leaveGroup(north);
        assertPositions(BUSY, productionPosition, productionPosition, productionPosition);
    }
}
