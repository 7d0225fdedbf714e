package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.worker.kafka.group.GroupRecord;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/** One application's consumer, which moves only when a test tells it to. Several applications can share its group ID. */
final class GroupRunner {
    static final String GROUP = "billing";

    /**
     * The behaviour of the client library, and its reset policy.
     *
     * @param commitsIdlePartitions true as in Java, false as in librdkafka
     */
    record Client(boolean subscribes, boolean commitsEpochs, boolean commitsIdlePartitions, boolean startsAtLatest) {}

    /** What a start is checked for. */
    enum Expectation {
        NOTHING,
        NO_SKIP,
        NO_SKIP_AND_NO_REPEAT
    }

    final CopyingSite site;

    private final CopyingMesh mesh;
    private final Client client;
    private final Expectation expectation;
    private final SimulatedGroupMembers.Member member = new SimulatedGroupMembers.Member(GROUP, "member", null);

    /** By partition, the first record that the application has not processed. All its runs share the map. */
    private final Map<OriginPartition, Integer> unprocessedIndexes;

    private final Map<OriginPartition, Integer> positions = new LinkedHashMap<>();
    private final Map<OriginPartition, Long> offsets = new HashMap<>();

    GroupRunner(
            CopyingMesh mesh,
            CopyingSite site,
            Client client,
            Map<OriginPartition, Integer> unprocessedIndexes,
            Expectation expectation) {
        this.mesh = mesh;
        this.site = site;
        this.client = client;
        this.unprocessedIndexes = unprocessedIndexes;
        this.expectation = expectation;
        refreshMetadata();
    }

    /** Discovers the site's partitions, and starts the new ones at their committed offsets. */
    void refreshMetadata() {
        List<OriginPartition> added = site.getLogs().keySet().stream()
                .filter(partition -> !positions.containsKey(partition))
                .toList();
        if (client.subscribes() && !added.isEmpty()) {
            site.coordinator.members.subscribe(
                    member,
                    site.getLogs().values().stream()
                            .map(log -> log.partition.topic())
                            .distinct()
                            .toList());
        }
        added.forEach(this::startPartition);
    }

    /** Processes up to {@code maxRecordCount} records of each partition, and commits. */
    void processRecords(int maxRecordCount) {
        positions.replaceAll((partition, position) -> {
            NumberedLog log = site.findLog(partition);
            int next = (int) Math.min(log.getEndIndex(), (long) position + maxRecordCount);
            unprocessedIndexes.merge(partition, next, Math::max);
            if (next > position) {
                offsets.put(partition, log.toOffset(next));
            }
            if (client.commitsIdlePartitions() || next > position) {
                Optional<Integer> leaderEpoch = client.commitsEpochs() && next > 0
                        ? Optional.of(log.getEntry(next - 1).leaderEpoch())
                        : Optional.empty();
                mesh.traceEvent("{}: commits record {} of {}", site, next, log.partition);
                site.coordinator.commitOffset(
                        GROUP, log.partition, new OffsetAndMetadata(offsets.get(partition), leaderEpoch, ""));
            }
            return next;
        });
    }

    void stop() {
        site.coordinator.members.removeMember(member);
    }

    private void startPartition(OriginPartition partition) {
        NumberedLog log = site.findLog(partition);
        GroupRecord.OffsetCommit commit = site.coordinator.fetchOffset(GROUP, log.partition);
        long resetOffset = client.startsAtLatest() ? log.log.getEndOffset() : 0;
        offsets.put(partition, commit == null || commit.offset() < 0 ? resetOffset : commit.offset());
        int position = log.toIndex(offsets.get(partition));
        int expected = unprocessedIndexes.getOrDefault(partition, 0);
        mesh.traceEvent("{}: starts at record {} of {}", site, position, log.partition);
        if (expectation != Expectation.NOTHING) {
            assertThat(position)
                    .as("the first record of %s at %s", log.partition, site)
                    .isBetween(expectation == Expectation.NO_SKIP ? 0 : expected, expected);
        }
        positions.put(partition, position);
    }
}
