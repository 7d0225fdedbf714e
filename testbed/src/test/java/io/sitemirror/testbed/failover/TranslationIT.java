package io.sitemirror.testbed.failover;

import static io.sitemirror.testbed.failover.ConsumerGroup.pollValues;
import static io.sitemirror.testbed.failover.MirroredTopic.waitUntil;
import static io.sitemirror.testbed.launcher.Testbed.EAST;
import static io.sitemirror.testbed.launcher.Testbed.HARBOR;
import static io.sitemirror.testbed.launcher.Testbed.NORTH;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.testbed.launcher.Testbed;
import io.sitemirror.testbed.testing.UsesTestbed;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A group that moves neither skips nor repeats a record, whatever the log looks like. */
@UsesTestbed
class TranslationIT {
    @ParameterizedTest
    @ValueSource(strings = {NORTH, EAST, HARBOR})
    void translatesBetweenAllPairsOfSites(String origin, Testbed testbed) throws Exception {
        record Move(ConsumerGroup group, String target, int nextValue) {}
        try (MirroredTopic topic = new MirroredTopic(testbed, origin)) {
            topic.produceRecords(100);
            List<Move> moves = new ArrayList<>();
            for (String source : Testbed.SITES) {
                for (String target : Testbed.SITES) {
                    if (!source.equals(target)) {
                        Move move = new Move(topic.createGroup(source + "-" + target), target, 11 + 13 * moves.size());
                        move.group().consumeAt(source, 0, move.nextValue());
                        moves.add(move);
                    }
                }
            }

            for (Move move : moves) {
                move.group().awaitPosition(move.target(), move.nextValue(), 99);
                move.group().consumeAt(move.target(), move.nextValue(), 100);
            }
        }
    }

    @Test
    void translatesALaggingGroup(Testbed testbed) throws Exception {
        try (MirroredTopic topic = new MirroredTopic(testbed, NORTH)) {
            topic.produceRecords(50_000);
            ConsumerGroup group = topic.createGroup("lagging");

            group.consumeAt(NORTH, 0, 137);

            group.awaitPosition(HARBOR, 137, 49_999);
            group.consumeAt(HARBOR, 137, 200);
        }
    }

    @Test
    void translatesATransactionalSourceWithAborts(Testbed testbed) throws Exception {
        try (MirroredTopic topic = new MirroredTopic(testbed, NORTH);
                Producer<String, String> producer =
                        topic.createProducer(Map.of("transactional.id", topic.name, "retry.backoff.ms", 5))) {
            // The copy gets the even values: 41 ranges, which is more than an offset map keeps.
            producer.initTransactions();
            for (int value = 0; value <= 81; value++) {
                producer.beginTransaction();
                producer.send(topic.createRecord("key")).get();
                if (value % 2 == 0) {
                    producer.commitTransaction();
                } else {
                    producer.abortTransaction();
                }
            }
            topic.awaitLog(HARBOR, 80);
            List<Integer> originOffsets = List.of(1, 2, 3, 4, 9, 14, 19, 24, 100, 161, 164);
            for (int offset : originOffsets) {
                topic.createGroup("at-" + offset).resetOffset(NORTH, offset);
            }

            for (int offset : originOffsets) {
                topic.createGroup("at-" + offset).awaitPosition(EAST, (offset + 1) / 2, 80);
            }
            ConsumerGroup group = topic.createGroup("at-9");
            try (Consumer<String, String> consumer = group.joinAt(EAST)) {
                assertThat(pollValues(consumer, 3)).containsExactly(6, 8, 10);
                consumer.commitSync();
            }
            group.awaitPosition(HARBOR, 12, 80);
        }
    }

    @Test
    void translatesAPositionInACompactionGap(Testbed testbed) throws Exception {
        Map<String, String> configs =
                Map.of("cleanup.policy", "compact", "segment.ms", "1", "min.cleanable.dirty.ratio", "0");
        try (MirroredTopic topic = new MirroredTopic(testbed, NORTH, configs)) {
            topic.produceRecords(10);
            try (Producer<String, String> producer = topic.createProducer(Map.of())) {
                for (int value = 10; value <= 50; value++) {
                    producer.send(topic.createRecord("overwritten"));
                }
            }
            topic.awaitLog(EAST, 50);
            topic.produceRecords(9);
            waitUntil(() -> assertThat(topic.awaitLog(EAST, 59)).hasSize(20));
            ConsumerGroup movingToCopy = topic.createGroup("to-copy");
            ConsumerGroup movingToOrigin = topic.createGroup("to-origin");

            movingToCopy.resetOffset(NORTH, 30);
            try (Consumer<String, String> consumer = movingToOrigin.joinAt(EAST)) {
                assertThat(pollValues(consumer, 12)).endsWith(9, 50, 51);
                consumer.commitSync();
            }

            movingToCopy.awaitPosition(EAST, 30, 59);
            movingToCopy.consumeAt(EAST, 50, 60);
            movingToOrigin.awaitPosition(NORTH, 52, 59);
            movingToOrigin.consumeAt(NORTH, 52, 60);
        }
    }

    @Test
    void translatesTheEndOfAnIdlePartitionThatRetentionEmptied(Testbed testbed) throws Exception {
        try (MirroredTopic topic = new MirroredTopic(testbed, NORTH)) {
            topic.produceRecords(20);
            for (String site : List.of(EAST, HARBOR, NORTH)) {
                RecordsToDelete allRecords =
                        RecordsToDelete.beforeOffset(topic.awaitLog(site, 19).lastKey() + 1);
                topic.getAdmin(site)
                        .deleteRecords(Map.of(topic.getPartition(site), allRecords))
                        .all()
                        .get();
            }
            ConsumerGroup group = topic.createGroup("idle").withProperty("auto.offset.reset", "none");

            group.resetOffset(NORTH, 20);

            waitUntil(() -> assertThat(group.fetchCommit(HARBOR)).isNotNull().matches(commit -> commit.offset() > 20));
            topic.produceRecords(5);
            group.consumeAt(HARBOR, 20, 25);
        }
    }

    @Test
    void seedsAnEmptyPartitionThatHasNoCommit(Testbed testbed) throws Exception {
        try (MirroredTopic topic = new MirroredTopic(testbed, NORTH)) {
            topic.produceRecords(1);
            topic.getAdmin(NORTH)
                    .createPartitions(Map.of(topic.name, NewPartitions.increaseTo(2)))
                    .all()
                    .get();
            ConsumerGroup group = topic.createGroup("seeded");
            try (Consumer<String, String> consumer = group.joinAt(NORTH)) {
                pollValues(consumer, 1);
                consumer.commitSync(Map.of(topic.getPartition(NORTH), new OffsetAndMetadata(1)));
            }
            group.awaitPosition(EAST, 1, 0);
            waitUntil(() -> assertThat(topic.getAdmin(EAST)
                            .listConsumerGroupOffsets(group.id())
                            .partitionsToOffsetAndMetadata()
                            .get())
                    .hasSize(2));

            try (Producer<String, String> producer = topic.createProducer(Map.of())) {
                producer.send(new ProducerRecord<>(topic.name, 1, "key", "1"));
            }

            group.withProperty("auto.offset.reset", "none").consumeAt(EAST, 1, 2);
        }
    }
}
