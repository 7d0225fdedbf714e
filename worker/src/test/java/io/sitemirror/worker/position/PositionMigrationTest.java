package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.testing.SimulatedLog;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.function.UnaryOperator;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Starts workers on the logs that those of each earlier release wrote in the simulated mesh. Group billing is in a conflict
 * of North (503) and East (203). Group billing-1 ran at North up to 300, and was rewound to 120 at East.
 *
 * <p>Those of 023d4171 have three more groups. Members of billing-3 read the topics of North and East at North, and committed
 * 40 in the first. billing-5 committed 700 and 70 there, and was deleted. billing-7 is at 600 in East's topic, whose copy at
 * Harbor ends at 200.
 */
class PositionMigrationTest {
    private final SimulatedMesh mesh = new SimulatedMesh(1, UnaryOperator.identity());
    private final SimulatedSite north = mesh.sites.get(0);
    private final SimulatedSite harbor = mesh.sites.get(2);

    /**
     * A line is a batch: site index, topic, kind, {@code PRODUCER_ID[:EPOCH]}, and each record's timestamp, key and
     * {@code VALUE[,HEADER_KEY,HEADER_VALUE]}. A null value is {@code -}.
     */
    private void loadLogs(String release) throws IOException {
        mesh.sites.forEach(site -> site.setEndOffset("north", 1_000));
        mesh.sites.forEach(site -> site.setEndOffset("east", site.equals(harbor) ? 200 : 1_000));
        mesh.sites.forEach(SimulatedSite::killWorkers);
        try (InputStream input = getClass().getResourceAsStream(release + "-logs.txt")) {
            new String(input.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .forEach(line -> appendBatch(line.split(" ", -1)));
        }
        mesh.advanceSeconds(60);
        mesh.sites.forEach(SimulatedSite::restoreWorkers);
        mesh.advanceSeconds(10);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a0effeb", "a6ff76c", "023d4171"})
    void storedConflictLastsUntilItIsResolved(String release) throws IOException {
        loadLogs(release);
        assertThat(harbor.getProblemKinds()).containsExactly("position_conflict");
        assertThat(commitAndFetch(north, "billing", 600)).containsExactly(600L, 203L, 203L);

        north.resolveConflicts("billing");

        assertThat(commitAndFetch(north, "billing", 700)).containsOnly(700L);
        assertThat(harbor.getProblemKinds()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"a0effeb", "a6ff76c", "023d4171"})
    void storedRewindSupersedesTheHigherCommitBeforeIt(String release) throws IOException {
        loadLogs(release);
        assertThat(mesh.sites)
                .map(site -> site.fetchPosition("billing-1", "north"))
                .containsOnly(120L);
        assertThat(commitAndFetch(harbor, "billing-1", 130)).containsOnly(130L);
        assertThat(commitAndFetch(north, "billing-1", 140)).containsOnly(140L);
    }

    /** Only the stored state has these checkpoints, because no other site is reachable. */
    @ParameterizedTest
    @ValueSource(strings = {"a0effeb", "a6ff76c", "023d4171"})
    void storedCheckpointsRestoreDeletedTranslations(String release) throws IOException {
        mesh.isolateSite(harbor);
        loadLogs(release);

        harbor.coordinator.commitOffset("billing", harbor.getPartition("north"), null);
        harbor.coordinator.commitOffset("billing-1", harbor.getPartition("north"), null);
        mesh.advanceSeconds(3);

        assertThat(harbor.fetchPosition("billing", "north")).isEqualTo(203);
        assertThat(harbor.fetchPosition("billing-1", "north")).isEqualTo(120);
    }

    @Test
    void storedSeedsRemainAndExtendToANewPartition() throws IOException {
        mesh.isolateSite(harbor);
        loadLogs("023d4171");
        assertThat(fetchPositions("billing-3", "east")).containsExactly(-1L, 0L, 0L);

        harbor.coordinator.commitOffset("billing-3", harbor.getPartition("east"), null);
        harbor.setPartitionCount(2);
        mesh.advanceSeconds(5);

        assertThat(harbor.fetchPosition("billing-3", "east")).isZero();
        assertThat(harbor.coordinator
                        .fetchOffset("billing-3", new TopicPartition("east.orders", 1))
                        .offset())
                .isEqualTo(harbor.getShift("east"));
    }

    @Test
    void storedDeletionIsNotUndoneAndARestartSupersedesIt() throws IOException {
        loadLogs("023d4171");
        assertThat(fetchPositions("billing-5", "north")).containsExactly(-1L, 700L, 700L);

        assertThat(commitAndFetch(north, "billing-5", 10)).containsOnly(10L);
        assertThat(fetchPositions("billing-5", "east")).containsExactly(-1L, 0L, 0L);
    }

    @Test
    void storedClampedPositionFollowsItsCopyWithoutItsSource() throws IOException {
        mesh.isolateSite(harbor);
        loadLogs("023d4171");
        assertThat(harbor.fetchPosition("billing-7", "east")).isEqualTo(200);

        harbor.setEndOffset("east", 1_000);
        mesh.advanceSeconds(5);

        assertThat(harbor.fetchPosition("billing-7", "east")).isEqualTo(600);
    }

    private List<Long> fetchPositions(String group, String origin) {
        return mesh.sites.stream()
                .map(site -> site.fetchPosition(group, origin))
                .toList();
    }

    private List<Long> commitAndFetch(SimulatedSite source, String group, long position) {
        source.commitPosition(group, "north", position);
        mesh.advanceSeconds(10);
        return mesh.sites.stream()
                .map(site -> site.fetchPosition(group, "north"))
                .toList();
    }

    private void appendBatch(String[] fields) {
        SimulatedLog log =
                mesh.sites.get(Integer.parseInt(fields[0])).coordinator.getLog(fields[1], "billing");
        LogBatch.Kind kind = LogBatch.Kind.valueOf(fields[2]);
        String[] producerFields = (fields[3] + ":0").split(":", -1);
        ProducerIdentity producer =
                new ProducerIdentity("worker", Long.parseLong(producerFields[0]), Short.parseShort(producerFields[1]));
        List<LogRecord> records = new ArrayList<>();
        for (int index = 4; index < fields.length; index += 3) {
            String[] value = fields[index + 2].split(",", -1);
            records.add(new LogRecord(
                    0,
                    Long.parseLong(fields[index]),
                    decodeBytes(fields[index + 1]),
                    decodeBytes(value[0]),
                    value.length == 1
                            ? new Header[0]
                            : new Header[] {
                                new RecordHeader(value[1], decodeBytes(value[2]).array())
                            }));
        }
        switch (kind) {
            case NON_TRANSACTIONAL -> log.appendRecords(producer, records);
            case TRANSACTIONAL -> log.appendTransactionalRecords(producer, records);
            case COMMIT_MARKER, ABORT_MARKER -> log.appendMarker(producer, kind == LogBatch.Kind.COMMIT_MARKER);
        }
    }

    private static @Nullable ByteBuffer decodeBytes(String text) {
        return text.equals("-") ? null : ByteBuffer.wrap(Base64.getDecoder().decode(text));
    }
}
