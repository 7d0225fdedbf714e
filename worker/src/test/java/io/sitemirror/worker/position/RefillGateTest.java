package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.testing.KnownBug;
import io.sitemirror.worker.topic.CopyHistory;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

/** East's copy is deleted and created again after the group has committed origin offset 200 in it. */
class RefillGateTest extends CommitScenario {
    private RemoteTopic newCopy;

    @Test
    void copyOfAStoppedGroupIsHeldOnlyBriefly() {
        commitAndWait(east, 200);
        mesh.advanceSeconds(10);
        recreateCopy();
        assertHeld(true);

        mesh.advanceSeconds(4);

        assertHeld(false);
        assertThat(east.getProblemKinds()).isEmpty();
    }

    @Test
    void copyIsHeldUntilARunningConsumerHasResetItsPosition() {
        runConsumerAndRecreateCopy();
        mesh.advanceSeconds(60);
        assertHeld(true);
        assertThat(east.getProblemKinds()).containsOnly("copy_awaits_consumers");

        commitAndWait(east, 0);

        assertHeld(false);
        assertThat(east.getProblemKinds()).isEmpty();
        assertPositions(200, 0, 200);
    }

    @Test
    void lastCommitOfAClosingConsumerIsReplacedBeforeTheRefill() {
        runConsumerAndRecreateCopy();
        east.commitsBeyondEndKeepPosition = true;
        commitAndWait(east, 260);
        mesh.advanceSeconds(10);
        assertHeld(true);

        east.leaveGroup(GROUP);
        mesh.advanceSeconds(5);
        assertHeld(false);
        east.setEndOffset(ORIGIN, 1_000);
        mesh.advanceSeconds(5);

        assertPositions(200, 200, 200);
    }

    @Test
    void silentConsumerHoldsTheCopyNoLongerThanItsPollInterval() {
        runConsumerAndRecreateCopy();
        mesh.advanceSeconds(300);
        assertHeld(true);

        mesh.advanceSeconds(60);

        assertHeld(false);
    }

    @Test
    void workerThatStartsAfterTheRecreationHoldsTheCopy() {
        runConsumerAndRecreateCopy();
        restartWorkers(east);
        assertHeld(true);
        mesh.advanceSeconds(60);
        assertHeld(true);

        commitAndWait(east, 0);

        assertHeld(false);
        assertPositions(200, 0, 200);
    }

    @Test
    void workerThatStartsAfterTheRefillReleasesTheCopy() {
        runConsumerAndRecreateCopy();
        commitAndWait(east, 0);
        east.setEndOffset(ORIGIN, 1_000);
        commitAndWait(east, 300);

        restartWorkers(east);
        mesh.advanceSeconds(6);

        assertHeld(false);
    }

    /** The consumer resets only in an empty copy. In the refilled one, its former offset is origin offset 260. */
    @Test
    void pausedAssignConsumerSkipsNoRecordOfTheRefilledCopy() {
        commitAndWait(east, 200);
        recreateCopy();
        mesh.advanceSeconds(60);

        if (east.workers.stream().allMatch(worker -> worker.mirror.refillGate.isHeld(newCopy))) {
            commitAndWait(east, 0);
        } else {
            east.setEndOffset(ORIGIN, 1_000);
            commitAndWait(east, 260);
        }

        KnownBug.expectFailure(
                "copy-deleted-under-consumer",
                "but was: 260L",
                () -> assertThat(north.fetchPosition(GROUP, ORIGIN)).isEqualTo(200));
    }

    @Test
    void memberThatJoinedAfterTheReleaseDoesNotHoldTheCopyAfterARestart() {
        commitAndWait(east, 200);
        mesh.advanceSeconds(10);
        recreateCopy();
        storeReleasesInCatalog();
        mesh.advanceSeconds(4);
        assertHeld(false);
        east.setEndOffset(ORIGIN, 1_000);
        mesh.advanceSeconds(5);
        east.joinGroup(GROUP, List.of(ORIGIN));
        mesh.advanceSeconds(5);

        restartWorkers(east);
        mesh.advanceSeconds(6);

        assertHeld(false);
    }

    private void storeReleasesInCatalog() {
        east.workers.forEach(worker -> worker.mirror.refillGate.setReleaseListener((name, topicId) -> {
            assertThat(topicId).isEqualTo(newCopy.topicId());
            TopicCatalog catalog = east.catalog.get();
            Map<String, RemoteTopic> copies = new HashMap<>(catalog.remoteTopics());
            copies.put(name, newCopy.withHistory(newCopy.history().withReplacementTime(0)));
            east.catalog.set(new TopicCatalog(true, catalog.exportedTopics(), copies, Map.of()));
        }));
    }

    private void runConsumerAndRecreateCopy() {
        east.joinGroup(GROUP, List.of(ORIGIN));
        commitAndWait(east, 200);
        recreateCopy();
    }

    private void recreateCopy() {
        TopicCatalog catalog = east.catalog.get();
        Map<String, RemoteTopic> copies = new HashMap<>(catalog.remoteTopics());
        RemoteTopic copy = copies.remove("north.orders");
        east.catalog.set(new TopicCatalog(true, catalog.exportedTopics(), Map.copyOf(copies), Map.of()));
        east.coordinator.commitOffset(GROUP, east.getPartition(ORIGIN), null);
        east.setEndOffset(ORIGIN, 0);
        mesh.advanceSeconds(1);
        newCopy = new RemoteTopic(copy.origin(), copy.name(), new Uuid(2, 2), 1, 1 << 20, true)
                .withHistory(CopyHistory.INITIAL.withReplacementTime(
                        east.workers.get(0).process.getCurrentTimeMillis()));
        copies.put(copy.name(), newCopy);
        east.catalog.set(new TopicCatalog(true, catalog.exportedTopics(), copies, Map.of()));
        mesh.advanceSeconds(3);
    }

    private void assertHeld(boolean expected) {
        assertThat(east.workers)
                .map(worker -> worker.mirror.refillGate.isHeld(newCopy))
                .as("copy is held")
                .containsOnly(expected);
    }
}
