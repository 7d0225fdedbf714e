package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.ClampedPosition;
import io.sitemirror.client.OriginPartition;
import java.time.Duration;
import java.util.Optional;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A commit that is older than the reported age is reflected as far as a stalled copy reaches. */
class StalledCopyAgeTest {
    private static final String GROUP = "billing";
    private static final OriginPartition PARTITION = new OriginPartition("north", "orders", 0);

    private final CopyingMesh mesh = new CopyingMesh(1);
    private final CopyingSite north = mesh.getSite("north");
    private final CopyingSite east = mesh.getSite("east");

    @Test
    void commitOfTheCopysLeaderEpochIsReflected() {
        stallCopy();
        commitLogEnd(0);

        assertReflectedOrOld();
    }

    @Test
    void commitOfALaterLeaderEpochIsReflected() {
        stallCopyInUnknownEpoch();
        commitLogEnd(2);

        assertReflectedOrOld();
        assertThat(east.getReportedStatus()).allMatch(status -> status.computeImportAgeMs() < 3_000);

        east.killWorkers();
        east.restoreWorkers();
        mesh.advanceSeconds(8);
        assertReflectedOrOld();
        assertThat(east.getReportedStatus()).allMatch(status -> status.computeImportAgeMs() < 3_000);

        east.feedStalled = false;
        mesh.advanceSeconds(10);
        assertThat(east.getReportedStatus()).allMatch(status -> status.ageMs() < 3_000);
    }

    /** The interceptor would drop every record of the copy, including a tail that the election may have replaced. */
    @Test
    void positionBeyondAnUnvalidatedEndIsNotPublishedForRecordFilters() {
        stallCopyInUnknownEpoch();

        commitLogEnd(2);

        assertThat(east.coordinator.getLog(ClampedPosition.TOPIC, GROUP).getRecordHistory())
                .last()
                .matches(record -> record.value() == null, "is a tombstone");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void positionReachesTheCopyEndAfterACleanElection(boolean restart) {
        stallCopy();
        north.findLog(PARTITION).log.electLeader();
        if (restart) {
            east.killWorkers();
            east.restoreWorkers();
        }

        commitLogEnd(1);

        NumberedLog copy = east.findLog(PARTITION);
        assertThat(copy.toIndex(
                        east.coordinator.fetchOffset(GROUP, copy.partition).offset()))
                .isEqualTo(copy.getEndIndex());
    }

    @Test
    void positionReachesTheCopyEndWhileTheOriginIsUnreachable() {
        stallCopy();
        north.findLog(PARTITION).log.electLeader();
        mesh.advanceSeconds(15);
        mesh.isolateSite(north);
        CopyingSite harbor = mesh.getSite("harbor");
        NumberedLog log = harbor.findLog(PARTITION);

        harbor.coordinator.commitOffset(
                GROUP, log.partition, new OffsetAndMetadata(log.toOffset(log.getEndIndex()), Optional.of(0), ""));
        mesh.advanceSeconds(10);

        NumberedLog copy = east.findLog(PARTITION);
        int index =
                copy.toIndex(east.coordinator.fetchOffset(GROUP, copy.partition).offset());
        assertThat(index).isEqualTo(copy.getEndIndex());
        assertThat(east.coordinator.getLog(ClampedPosition.TOPIC, GROUP).getRecordHistory())
                .last()
                .matches(record -> record.value() != null, "is published for record filters");
    }

    @Test
    void positionReachesTheCopyEndWhileNoReachableSiteHasItsEpoch() {
        stallCopy();
        mesh.getSite("harbor").feedStalled = true;
        NumberedLog origin = north.findLog(PARTITION);
        origin.log.electLeader();
        mesh.advanceSeconds(15);
        north.producedTopics.clear();
        north.coordinator.commitOffset(
                GROUP,
                origin.partition,
                new OffsetAndMetadata(origin.toOffset(origin.getEndIndex()), Optional.of(1), ""));
        for (int elapsedMs = 0; !hasCheckpointOfEpochOne(); elapsedMs++) {
            assertThat(elapsedMs).isLessThan(10_000);
            mesh.simulation.advanceTime(Duration.ofMillis(1));
        }
        mesh.isolateSite(north);
        mesh.advanceSeconds(15);

        NumberedLog copy = east.findLog(PARTITION);
        int index =
                copy.toIndex(east.coordinator.fetchOffset(GROUP, copy.partition).offset());
        assertThat(index).as("record index").isEqualTo(copy.getEndIndex());
    }

    private boolean hasCheckpointOfEpochOne() {
        return east.listHeldPositions(GROUP, east.findLog(PARTITION).partition).stream()
                .flatMap(held -> held.checkpointsBySite().values().stream())
                .anyMatch(checkpoint -> checkpoint.position().leaderEpoch() == 1);
    }

    /** The origin lacks the copy's last leader epoch, as after an unclean election, and cannot confirm the copy's end. */
    private void stallCopyInUnknownEpoch() {
        north.addPartition(PARTITION.topic());
        commitLogEnd(0);
        north.findLog(PARTITION).log.electLeader();
        mesh.advanceSeconds(3);
        east.feedStalled = true;
        mesh.advanceSeconds(2);
        NumberedLog origin = north.findLog(PARTITION);
        assertThat(origin.getEndIndex()).isGreaterThan(east.findLog(PARTITION).getEndIndex());
        origin.log.electLeader();
        origin.log.removeLeaderEpoch(1);
    }

    private void stallCopy() {
        north.addPartition(PARTITION.topic());
        commitLogEnd(0);
        east.feedStalled = true;
        mesh.advanceSeconds(2);
    }

    private void commitLogEnd(int leaderEpoch) {
        mesh.advanceSeconds(15);
        NumberedLog log = north.findLog(PARTITION);
        north.coordinator.commitOffset(
                GROUP,
                log.partition,
                new OffsetAndMetadata(log.toOffset(log.getEndIndex()), Optional.of(leaderEpoch), ""));
        mesh.advanceSeconds(10);
    }

    private void assertReflectedOrOld() {
        NumberedLog copy = east.findLog(PARTITION);
        int index =
                copy.toIndex(east.coordinator.fetchOffset(GROUP, copy.partition).offset());
        // The history IDs show that the origin has lost leader epoch 1, so the translation is the start of that epoch.
        boolean atDivergence = index > 0
                && index < copy.getEndIndex()
                && north.findLog(PARTITION).getEntry(index - 1).leaderEpoch() == 0
                && north.findLog(PARTITION).getEntry(index).leaderEpoch() == 1;
        long minAgeMs = index == copy.getEndIndex() || atDivergence ? 0 : 10_000;
        assertThat(east.getReportedStatus())
                .as("age from north")
                .anyMatch(status -> status.source().equals("north") && status.ageMs() >= minAgeMs);
    }
}
