package io.sitemirror.testbed.failover;

import static io.sitemirror.testbed.failover.ConsumerGroup.expectValues;
import static io.sitemirror.testbed.failover.ConsumerGroup.listValues;
import static io.sitemirror.testbed.failover.MirroredTopic.waitUntil;
import static io.sitemirror.testbed.launcher.Testbed.EAST;
import static io.sitemirror.testbed.launcher.Testbed.HARBOR;
import static io.sitemirror.testbed.launcher.Testbed.NORTH;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.testbed.testing.UsesTestbed;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.KafkaShareConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.ShareConsumer;
import org.apache.kafka.clients.consumer.SubscriptionPattern;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.StreamsConfig;
import org.apache.kafka.streams.kstream.Consumed;
import org.apache.kafka.streams.kstream.KStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Failover for each way of consuming other than the classic protocol, which the other tests use. */
@UsesTestbed
class GroupTypesIT extends NorthTopicFixture {
    @Test
    void movesAKip848GroupWithABrokerSidePattern() {
        consumeWithKip848(NORTH, 0, 40);

        group.awaitPosition(HARBOR, 40, LAST_VALUE);
        consumeWithKip848(HARBOR, 40, 70);
        group.awaitPosition(NORTH, 70, LAST_VALUE);
        consumeWithKip848(NORTH, 70, 100);
    }

    @Test
    void movesAnAssigningConsumerWithItsCommitMetadata() throws Exception {
        group = topic.createGroup("with-metadata");
        try (Consumer<String, String> consumer = group.createConsumer(NORTH)) {
            consumer.assign(List.of(topic.getPartition(NORTH)));
            expectValues(consumer, 0, 40);
            consumer.commitSync(Map.of(topic.getPartition(NORTH), new OffsetAndMetadata(40, "batch \"7\" é")));
        }

        group.awaitPosition(EAST, 40, LAST_VALUE);
        assertThat(group.fetchCommit(EAST).metadata()).isEqualTo("batch \"7\" é");
        try (Consumer<String, String> consumer = group.createConsumer(EAST)) {
            consumer.assign(List.of(topic.getPartition(EAST)));
            expectValues(consumer, 40, 100);
        }
    }

    @Test
    void mirrorsOnlyCommittedTransactionalOffsetsWithoutStallingOtherGroups() {
        try (Consumer<String, String> consumer = group.joinAt(NORTH);
                Producer<String, String> producer = topic.createProducer(
                        Map.of("transactional.id", topic.name, "transaction.timeout.ms", 600_000))) {
            expectValues(consumer, 0, 80);
            producer.initTransactions();
            producer.beginTransaction();
            producer.sendOffsetsToTransaction(
                    Map.of(topic.getPartition(NORTH), new OffsetAndMetadata(40)), consumer.groupMetadata());
            producer.commitTransaction();
            producer.beginTransaction();
            producer.sendOffsetsToTransaction(
                    Map.of(topic.getPartition(NORTH), new OffsetAndMetadata(80)), consumer.groupMetadata());

            awaitLaterCheckpoint(NORTH, EAST);
            producer.abortTransaction();
        }
        awaitLaterCheckpoint(NORTH, EAST);

        group.awaitPosition(EAST, 40, LAST_VALUE);
        group.consumeAt(EAST, 40, 100);
    }

    @ParameterizedTest
    @ValueSource(strings = {"classic", "streams"})
    void movesAKafkaStreamsApplication(String protocol, @TempDir Path stateDirectory) {
        assertThat(runStreamsUntil(LAST_VALUE, NORTH, protocol, stateDirectory)).isEqualTo(listValues(0, 100));
        topic.produceRecords(50);

        group.awaitPosition(HARBOR, 100, 149);
        assertThat(runStreamsUntil(149, HARBOR, protocol, stateDirectory)).isEqualTo(listValues(100, 150));
    }

    @Test
    void reportsAShareGroupAndDoesNotCreateItElsewhere() throws Exception {
        String shareGroup = group.id() + "-share";
        Map<String, Object> properties =
                Map.of("bootstrap.servers", testbed.getBootstrapServers(NORTH), "group.id", shareGroup);
        try (ShareConsumer<String, String> consumer =
                new KafkaShareConsumer<>(properties, new StringDeserializer(), new StringDeserializer())) {
            consumer.subscribe(List.of(topic.name));

            waitUntil(() -> {
                consumer.poll(MirroredTopic.POLL_INTERVAL);
                assertProblem(NORTH, "share_group_not_mirrored", shareGroup);
            });
        }

        awaitLaterCheckpoint(NORTH, HARBOR);
        assertThat(topic.getAdmin(HARBOR).listGroups().all().get())
                .noneMatch(listing -> listing.groupId().equals(shareGroup));
    }

    private void consumeWithKip848(String site, int startValue, int endValue) {
        try (Consumer<String, String> consumer =
                group.withProperty("group.protocol", "consumer").createConsumer(site)) {
            consumer.subscribe(new SubscriptionPattern(topic.getPattern().pattern()));
            expectValues(consumer, startValue, endValue);
            consumer.commitSync();
        }
    }

    private List<Integer> runStreamsUntil(int lastValue, String site, String protocol, Path stateDirectory) {
        List<Integer> values = new CopyOnWriteArrayList<>();
        StreamsBuilder builder = new StreamsBuilder();
        Consumed<String, String> serdes = Consumed.with(Serdes.String(), Serdes.String());
        // The streams protocol does not support pattern subscriptions.
        KStream<String, String> stream = protocol.equals("classic")
                ? builder.stream(topic.getPattern(), serdes)
                : builder.stream(topic.getPartition(site).topic(), serdes);
        stream.foreach((key, value) -> values.add(Integer.valueOf(value)));
        StreamsConfig config = new StreamsConfig(Map.of(
                "application.id", group.id(),
                "bootstrap.servers", testbed.getBootstrapServers(site),
                "group.protocol", protocol,
                "state.dir", stateDirectory.resolve(site).toString()));
        try (KafkaStreams streams = new KafkaStreams(builder.build(), config)) {
            streams.start();
            waitUntil(() -> assertThat(values).contains(lastValue));
        }
        return values;
    }
}
