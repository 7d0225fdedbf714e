package io.sitemirror.testbed.gateway;

import static io.sitemirror.testbed.launcher.Testbed.EAST;
import static io.sitemirror.testbed.launcher.Testbed.NORTH;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.testbed.launcher.Testbed;
import io.sitemirror.testbed.testing.UsesTestbed;
import io.sitemirror.worker.route.SiteSlots;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs the same seeded operations at North's broker and through a gateway, and expects the same records and errors. An odd seed
 * switches to East at a random step. An even one deletes records instead, which a copy would keep.
 * {@code -Dgateway.seedCount} runs further seeds.
 */
@UsesTestbed
@Execution(ExecutionMode.SAME_THREAD)
class GatewayDifferentialIT {
    private static final int STEP_COUNT = 40;

    /** The last of the fixture's three partitions stays empty. */
    private static final int WRITTEN_PARTITION_COUNT = 2;

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("gateway.seedCount", 2));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void consumerGetsWhatItGetsFromABroker(long seed, Testbed testbed) throws Exception {
        try (GatewayFixture fixture = new GatewayFixture(testbed, "gateway-differential-" + seed);
                Scenario scenario = new Scenario(testbed, fixture, seed)) {
            scenario.runSteps();
        }
    }

    private static final class Scenario implements AutoCloseable {
        private final List<String> steps = new ArrayList<>();
        private final List<String> committedValues = new ArrayList<>();
        private final GatewayFixture fixture;
        private final String topic;
        private final Random random;
        private final int switchStep;
        private final ScriptedConsumer direct;
        private final ScriptedConsumer proxied;
        private final KafkaProducer<String, String> plainProducer;
        private final KafkaProducer<String, String> transactionalProducer;
        private boolean switched;

        Scenario(Testbed testbed, GatewayFixture fixture, long seed) throws Exception {
            this.fixture = fixture;
            topic = fixture.getName();
            random = new Random(seed);
            switchStep = seed % 2 == 0 ? -1 : random.nextInt(STEP_COUNT);
            String address = testbed.getBootstrapServers(NORTH);
            SiteSlots slots = fixture.storeRoute(NORTH, null).slots();
            int slot = slots.sites().indexOf(NORTH);
            direct = new ScriptedConsumer(address, topic + "-direct", topic, index -> index);
            proxied = new ScriptedConsumer(
                    fixture.getConsumerAddress(),
                    topic + "-proxied",
                    topic,
                    index -> slots.toVirtualPartition(slot, index));
            plainProducer = createProducer(Map.of("bootstrap.servers", address));
            transactionalProducer = createProducer(Map.of("bootstrap.servers", address, "transactional.id", topic));
            transactionalProducer.initTransactions();
        }

        void runSteps() throws Exception {
            applyToBoth("start", ScriptedConsumer::startAtBeginning);
            for (int step = 0; step < STEP_COUNT; step++) {
                if (step == switchStep) {
                    steps.add("switch");
                    fixture.switchRoute(EAST);
                    switched = true;
                    awaitCopy();
                }
                runStep(random.nextInt(WRITTEN_PARTITION_COUNT));
            }
            applyToBoth("restart", ScriptedConsumer::restart);
            compareReads();
        }

        private void runStep(int partition) throws Exception {
            switch (random.nextInt(12)) {
                case 0 -> writeRecords(partition);
                case 1, 2 -> writeTransaction(partition, random.nextInt(3) > 0);
                case 3, 4 -> compareReads();
                case 5, 6 -> applyToBoth("commit", ScriptedConsumer::commitPositions);
                case 7 -> applyToBoth("restart", ScriptedConsumer::restart);
                case 8 ->
                    applyToBoth(
                            "seek to the beginning of " + partition, consumer -> consumer.seekToBeginning(partition));
                case 9 -> applyToBoth("seek to the end of " + partition, consumer -> consumer.seekToEnd(partition));
                case 10 -> {
                    List<String> values = direct.listReceivedValues();
                    if (!values.isEmpty()) {
                        String value = values.get(random.nextInt(values.size()));
                        applyToBoth("seek to " + value, consumer -> consumer.seekToValue(value));
                    }
                }
                default -> {
                    if (switchStep < 0) {
                        deleteRecords(partition);
                    }
                }
            }
        }

        private void applyToBoth(String step, Consumer<ScriptedConsumer> operation) {
            steps.add(step);
            operation.accept(direct);
            operation.accept(proxied);
        }

        private void compareReads() {
            steps.add("read");
            assertThat(proxied.readToEnd()).as("the read after %s", steps).isEqualTo(direct.readToEnd());
        }

        private void writeRecords(int partition) throws Exception {
            steps.add("write to " + partition);
            committedValues.addAll(sendValues(plainProducer, partition));
            awaitCopy();
        }

        private void writeTransaction(int partition, boolean commits) throws Exception {
            steps.add((commits ? "commit" : "abort") + " a transaction in " + partition);
            transactionalProducer.beginTransaction();
            List<String> values = sendValues(transactionalProducer, partition);
            if (commits) {
                transactionalProducer.commitTransaction();
                committedValues.addAll(values);
            } else {
                transactionalProducer.abortTransaction();
            }
            direct.awaitMarkers(partition);
            awaitCopy();
        }

        /** The restart discards what either consumer has prefetched. */
        private void deleteRecords(int partition) throws Exception {
            long offset = direct.selectRetainedOffset(partition, random);
            try (Admin admin = fixture.createAdmin(NORTH)) {
                admin.deleteRecords(Map.of(new TopicPartition(topic, partition), RecordsToDelete.beforeOffset(offset)))
                        .all()
                        .get();
            }
            applyToBoth("delete below " + offset + " in " + partition + ", and restart", ScriptedConsumer::restart);
        }

        private List<String> sendValues(KafkaProducer<String, String> producer, int partition) throws Exception {
            List<String> values = new ArrayList<>();
            for (int count = 1 + random.nextInt(3); count > 0; count--) {
                String value = "value-" + steps.size() + "-" + count;
                producer.send(new ProducerRecord<>(topic, partition, null, value))
                        .get();
                values.add(value);
            }
            return values;
        }

        private void awaitCopy() {
            if (switched) {
                fixture.awaitCopy(EAST, NORTH + "." + topic, committedValues);
            }
        }

        private static KafkaProducer<String, String> createProducer(Map<String, Object> properties) {
            return new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer());
        }

        @Override
        public void close() {
            direct.close();
            proxied.close();
            plainProducer.close();
            transactionalProducer.close();
        }
    }
}
