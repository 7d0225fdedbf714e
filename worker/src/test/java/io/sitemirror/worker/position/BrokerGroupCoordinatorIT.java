package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sitemirror.client.ClampedPosition;
import io.sitemirror.worker.kafka.BrokerTransactionClient;
import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.kafka.KafkaEventLoop;
import io.sitemirror.worker.kafka.fetch.BrokerLogReader;
import io.sitemirror.worker.kafka.group.BrokerGroupWriter;
import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.testing.EmbeddedKafka;
import io.sitemirror.worker.testing.TestTopics;
import io.sitemirror.worker.topic.admin.TopicAdmin;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.SubscriptionPattern;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnknownMemberIdException;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;
import org.junit.jupiter.api.AfterEach;

class BrokerGroupCoordinatorIT extends GroupCoordinatorContract {
    private final EmbeddedKafka kafka = EmbeddedKafka.getShared();
    private final Admin admin = kafka.createAdmin();
    private final KafkaEventLoop eventLoop = new KafkaClients(kafka.getClientProperties()).startEventLoop(group);
    private final KafkaConsumer<ByteBuffer, ByteBuffer> observer = createConsumer("classic");

    @AfterEach
    void closeClients() {
        observer.close();
        eventLoop.close();
        admin.close();
    }

    @Override
    Clients createTopic() throws Exception {
        TestTopics.createTopicAndWait(admin, partition.topic(), 1);
        // Connects to the coordinator, so that the timeout of isStable covers only OffsetFetch.
        observer.committed(Set.of(partition));
        return CompletableFuture.supplyAsync(
                        () -> new Clients(
                                eventLoop,
                                new BrokerTransactionClient(eventLoop),
                                new BrokerGroupWriter(eventLoop),
                                new BrokerLogReader(eventLoop, Duration.ofMillis(10))),
                        eventLoop)
                .get();
    }

    @Override
    void deleteTopic() throws Exception {
        admin.deleteTopics(List.of(partition.topic())).all().get();
    }

    @Override
    AutoCloseable joinGroup(String protocol) {
        KafkaConsumer<ByteBuffer, ByteBuffer> member = createConsumer(protocol);
        if (protocol.equals("classic")) {
            member.subscribe(Pattern.compile(partition.topic()));
        } else {
            member.subscribe(new SubscriptionPattern(partition.topic()));
        }
        waitUntil(() -> member.poll(Duration.ofMillis(20)).isEmpty() && isSubscriptionLogged());
        return member;
    }

    @Override
    boolean resetOffset(long offset) throws InterruptedException {
        try {
            admin.alterConsumerGroupOffsets(group, Map.of(partition, new OffsetAndMetadata(offset)))
                    .all()
                    .get();
            return true;
        } catch (ExecutionException e) {
            assertThat(e).hasCauseInstanceOf(UnknownMemberIdException.class);
            return false;
        }
    }

    @Override
    long fetchOffset() {
        OffsetAndMetadata commit = TopicAdmin.getResult(
                        admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata())
                .get(partition);
        return commit == null ? -1 : commit.offset();
    }

    @Override
    boolean isStable() {
        try {
            observer.committed(Set.of(partition), Duration.ofMillis(300));
            return true;
        } catch (TimeoutException e) {
            return false;
        }
    }

    @Override
    TopicPartition getOffsetsPartition() {
        return new TopicPartition(
                GroupRecord.TOPIC,
                ClampedPosition.getGroupPartition(
                        group, observer.partitionsFor(GroupRecord.TOPIC).size()));
    }

    @Override
    void waitUntil(BooleanSupplier condition) {
        await().atMost(Duration.ofMinutes(1))
                .pollInSameThread()
                .pollInterval(Duration.ofMillis(5))
                .until(condition::getAsBoolean);
    }

    private KafkaConsumer<ByteBuffer, ByteBuffer> createConsumer(String protocol) {
        Map<String, Object> properties = new HashMap<>(kafka.getClientProperties());
        properties.putAll(Map.of(
                "group.id",
                group,
                "group.protocol",
                protocol,
                "enable.auto.commit",
                "false",
                "fetch.max.wait.ms",
                "20"));
        return new KafkaConsumer<>(properties, new ByteBufferDeserializer(), new ByteBufferDeserializer());
    }
}
