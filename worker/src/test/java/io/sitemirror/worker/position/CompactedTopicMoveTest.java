package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.testing.Seeds;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.header.Header;
import org.junit.jupiter.api.Test;

/**
 * A lagging group moves through a compacted topic, which each site's cleaner compacts at other times. A translated position
 * never passes a record that the group has not processed at some site, unless compaction has superseded that record.
 */
class CompactedTopicMoveTest {
    private static final String GROUP = "billing";
    private static final int KEY_COUNT = 12;

    @Test
    void translationPassesOnlyProcessedOrSupersededRecords() {
        Seeds.runAll(30, seed -> new Scenario(seed).moveGroup());
    }

    private static final class Scenario {
        /** The key of each record, by the index that is its value. */
        private final List<Integer> keys = new ArrayList<>();

        private final BitSet processedRecords = new BitSet();

        /** The records that some site's cleaner has removed, because a later one has their key. */
        private final BitSet supersededRecords = new BitSet();

        private final CopyingMesh mesh;
        private final CopyingSite origin;

        Scenario(long seed) {
            mesh = new CopyingMesh(seed);
            origin = mesh.getSite("north");
            origin.topicConfigs = Map.of("cleanup.policy", "compact");
            origin.addPartition("orders");
            origin.producedTopics.clear();
        }

        void moveGroup() {
            for (int moveCount = 0; moveCount < 6; moveCount++) {
                produceRecords();
                mesh.advanceSeconds(5);
                compactLog(getLog(mesh.drawSite(null)));
                consumeRecords(mesh.drawSite(null));
                mesh.advanceSeconds(10);
                mesh.sites.forEach(this::assertNoSkip);
            }
        }

        private void produceRecords() {
            for (int count = 0; count < 10; count++) {
                int key = mesh.random.nextInt(KEY_COUNT);
                getLog(origin)
                        .log
                        .appendRecords(List.of(new LogRecord(
                                0,
                                mesh.simulation.getCurrentTimeMillis(),
                                encodeNumber(key),
                                encodeNumber(keys.size()),
                                new Header[0])));
                keys.add(key);
            }
        }

        private void compactLog(NumberedLog log) {
            log.log.compact(record -> {
                int index = NumberedLog.decodeIndex(record);
                boolean superseded = keys.lastIndexOf(keys.get(index)) > index;
                supersededRecords.set(index, superseded || supersededRecords.get(index));
                return superseded;
            });
        }

        private void consumeRecords(CopyingSite site) {
            NumberedLog log = getLog(site);
            long startOffset = site.coordinator.fetchOffset(GROUP, log.partition) == null ? 0 : fetchOffset(site);
            List<LogRecord> records = log.log.getRecordHistory().stream()
                    .filter(record -> record.offset() >= startOffset)
                    .limit(mesh.random.nextInt(1, 5))
                    .toList();
            records.forEach(record -> processedRecords.set(NumberedLog.decodeIndex(record)));
            site.coordinator.commitOffset(
                    GROUP,
                    log.partition,
                    new OffsetAndMetadata(records.get(records.size() - 1).offset() + 1, Optional.of(0), ""));
        }

        private void assertNoSkip(CopyingSite site) {
            long offset = fetchOffset(site);
            assertThat(getLog(site).log.getRecordHistory())
                    .as("records at %s, whose offset is %d", site, offset)
                    .filteredOn(record -> record.offset() < offset)
                    .map(NumberedLog::decodeIndex)
                    .allMatch(index -> processedRecords.get(index) || supersededRecords.get(index));
            assertThat(offset).as("offset at %s", site).isPositive();
        }

        private long fetchOffset(CopyingSite site) {
            return site.coordinator.fetchOffset(GROUP, getLog(site).partition).offset();
        }

        private static NumberedLog getLog(CopyingSite site) {
            return site.getLogs().values().iterator().next();
        }

        private static ByteBuffer encodeNumber(int number) {
            return ByteBuffer.allocate(Integer.BYTES).putInt(0, number);
        }
    }
}
