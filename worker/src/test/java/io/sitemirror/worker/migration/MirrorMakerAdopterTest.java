package io.sitemirror.worker.migration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.topic.AdoptedPrefix;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.reconcile.CopyAdopter.Adopted;
import io.sitemirror.worker.topic.reconcile.CopyAdopter.Candidate;
import io.sitemirror.worker.topic.reconcile.CopyAdopter.Decision;
import io.sitemirror.worker.topic.reconcile.CopyAdopter.Deferred;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Partition 0 of the remote topic has ten records, the last from origin offset 99. Partition 1 was never written. */
class MirrorMakerAdopterTest implements TargetCluster {
    private static final OriginTopic ORDERS = new OriginTopic("north", "orders", Uuid.ONE_UUID, 2, Map.of());
    private static final Decision ADOPTED =
            new Adopted(Map.of(0, new AdoptedPrefix(10, new OriginPosition(Uuid.ONE_UUID, -1, 100), 5_000)));

    private final LogOffsets[] logs = {new LogOffsets(0, 10, 10), new LogOffsets(0, 0, 0)};
    private final StoredProgress progress = new StoredProgress("north", "MirrorSourceConnector");
    private boolean running;
    private boolean foreign = true;
    private long nowNanos;
    private long maxTimestamp = 5_000;
    private Map<TopicPartition, Long> copiedStartOffsets = Map.of();
    private final MirrorMakerAdopter adopter = new MirrorMakerAdopter(this, () -> nowNanos);

    @BeforeEach
    void storeInitialProgress() {
        storeProgress("north", 0, "{\"offset\":50}");
        storeProgress("north", 0, "{\"offset\":99}");
        storeProgress("east", 0, "{\"offset\":500}");
        progress.applyRecord("not JSON".getBytes(UTF_8), null);
    }

    @Test
    void adoptsOnlyAfterTheTopicHasStoppedGrowing() {
        logs[0] = new LogOffsets(0, 9, 9);
        assertDeferred(inspectAfterIdleTime(2), "idle");
        logs[0] = new LogOffsets(0, 10, 10);
        assertDeferred(inspectAfterIdleTime(2), "idle");

        assertThat(inspectAfterIdleTime(2)).isEqualTo(ADOPTED);
    }

    @Test
    void defersExistingAndMissingTopicsWhileMirrorMakerRuns() {
        running = true;
        assertDeferred(inspectTwice(), "still running");
        assertDeferred(inspectAfterIdleTime(0), "still running");

        running = false;
        assertThat(inspectAfterIdleTime(0)).isNull();
    }

    @Test
    void defersDuringAnOpenTransaction() {
        logs[0] = new LogOffsets(0, 8, 10);

        assertDeferred(inspectTwice(), "open transaction");
    }

    @Test
    void defersRecordsWhoseProgressWasRemovedOrIsUnreadable() {
        logs[1] = new LogOffsets(0, 1, 1);
        for (String value : new String[] {null, "{\"offset\":\"7\"}"}) {
            storeProgress("north", 1, "{\"offset\":0}");
            storeProgress("north", 1, value);

            assertDeferred(inspectTwice(), "Partition 1 holds records");
        }
    }

    @Test
    void ignoresTheProgressOfADeletedTopic() {
        logs[0] = new LogOffsets(0, 0, 0);

        assertThat(inspectTwice()).isNull();
    }

    @Test
    void ignoresTheProgressForItsOwnCopy() {
        foreign = false;

        assertThat(inspectTwice()).isNull();
    }

    /** Workers have appended five records, and the catalog with the adopted end was deleted. */
    @Test
    void secondAdoptionEndsBeforeTheWorkersRecords() {
        assertThat(inspectTwice()).isEqualTo(ADOPTED);
        logs[0] = new LogOffsets(0, 15, 15);

        copiedStartOffsets = Map.of(new TopicPartition("north.orders", 0), 10L);
        assertThat(inspectTwice()).isEqualTo(ADOPTED);
    }

    @Test
    void continuesATopicThatRetentionHasEmptied() {
        foreign = false;
        logs[0] = new LogOffsets(10, 10, 10);

        assertThat(inspectTwice()).isEqualTo(ADOPTED);
    }

    @Override
    public Map<TopicPartition, Long> findCopiedStartOffsets(List<TopicPartition> partitions, Uuid originTopicId) {
        return copiedStartOffsets;
    }

    @Override
    public boolean isMirrorMakerRunning(String originSite) {
        return running;
    }

    @Override
    public StoredProgress readProgress(String originSite) {
        return progress;
    }

    @Override
    public Map<TopicPartition, LogOffsets> listOffsets(List<TopicPartition> partitions) {
        return partitions.stream()
                .collect(Collectors.toMap(partition -> partition, partition -> logs[partition.partition()]));
    }

    @Override
    public Map<Integer, Long> findMaxTimestamps(String topic, Set<Integer> partitionIndexes) {
        return Map.of(0, maxTimestamp);
    }

    @Override
    public boolean containsForeignRecords(String topic, int partitionCount) {
        return foreign;
    }

    private void storeProgress(String cluster, int partition, String value) {
        String key = "[\"MirrorSourceConnector\",{\"cluster\":\"%s\",\"partition\":%d,\"topic\":\"orders\"}]"
                .formatted(cluster, partition);
        progress.applyRecord(key.getBytes(UTF_8), value == null ? null : value.getBytes(UTF_8));
    }

    private Decision inspectTwice() {
        inspectAfterIdleTime(2);
        return inspectAfterIdleTime(2);
    }

    private Decision inspectAfterIdleTime(int partitionCount) {
        nowNanos += MirrorMakerAdopter.MIN_IDLE_TIME.toNanos();
        return adopter.inspectCandidates("north", List.of(new Candidate("north.orders", partitionCount, ORDERS)))
                .get("north.orders");
    }

    private static void assertDeferred(Decision decision, String cause) {
        assertThat(decision)
                .isInstanceOfSatisfying(
                        Deferred.class, deferred -> assertThat(deferred.cause()).contains(cause));
    }
}
