package io.sitemirror.testbed.failover;

import static io.sitemirror.testbed.failover.ConsumerGroup.expectValues;
import static io.sitemirror.testbed.failover.JavaPrograms.runCommand;
import static io.sitemirror.testbed.failover.MirroredTopic.waitUntil;
import static io.sitemirror.testbed.launcher.Testbed.EAST;
import static io.sitemirror.testbed.launcher.Testbed.HARBOR;
import static io.sitemirror.testbed.launcher.Testbed.NORTH;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sitemirror.testbed.testing.UsesTestbed;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.SubscriptionPattern;
import org.junit.jupiter.api.Test;

/** Which site's position is current after rewinds, moves, conflicts and deletions. */
@UsesTestbed
class GroupMovesIT extends NorthTopicFixture {
    @Test
    void propagatesARewind() throws Exception {
        group.consumeAt(NORTH, 0, 80);
        group.awaitPosition(HARBOR, 80, LAST_VALUE);

        group.resetOffset(NORTH, 15);

        group.awaitPosition(HARBOR, 15, LAST_VALUE);
        group.consumeAt(HARBOR, 15, 100);
    }

    @Test
    void followsChainedMovesAndFailback() {
        group.consumeAt(NORTH, 0, 20);
        group.awaitPosition(EAST, 20, LAST_VALUE);
        group.consumeAt(EAST, 20, 45);
        group.awaitPosition(HARBOR, 45, LAST_VALUE);
        group.consumeAt(HARBOR, 45, 70);
        group.awaitPosition(NORTH, 70, LAST_VALUE);
        group.consumeAt(NORTH, 70, 100);
    }

    @Test
    void plannedMoveHasNoRepeats() throws Exception {
        try (Consumer<String, String> consumer = group.joinAt(NORTH)) {
            expectValues(consumer, 0, 20);
            consumer.commitSync();
            group.awaitPosition(HARBOR, 20, LAST_VALUE);
            JsonNode plan = runCommand(testbed, "failover", "--to", HARBOR, "--group", group.id(), "--dry-run");
            assertThat(plan.at("/groups/0/state").asText()).isEqualToIgnoringCase("active_at_source");
            expectValues(consumer, 20, 60);
            consumer.commitSync();
        }

        JsonNode undeclared = runCommand(testbed, 1, "failover", "--to", HARBOR, "--group", group.id());
        assertThat(undeclared.at("/groups/0/state").asText()).isEqualToIgnoringCase("subscription_unknown");
        runCommand(testbed, "failover", "--to", HARBOR, "--group", group.id(), "--topics", topic.name);

        group.consumeAt(HARBOR, 60, 100);
    }

    @Test
    void dryRunNamesTheTopicThatAPlainSubscriptionWouldMiss() {
        try (Consumer<String, String> consumer =
                group.withProperty("group.protocol", "consumer").createConsumer(NORTH)) {
            consumer.subscribe(new SubscriptionPattern(topic.name));
            expectValues(consumer, 0, 20);
            consumer.commitSync();
            group.awaitPosition(HARBOR, 20, LAST_VALUE);

            waitUntil(
                    () -> assertThat(runCommand(testbed, "failover", "--to", HARBOR, "--group", group.id(), "--dry-run")
                                    .at("/groups/0/missed_topics/0")
                                    .asText())
                            .isEqualTo(topic.getPartition(HARBOR).topic()));
        }
    }

    @Test
    void activeGroupKeepsItsPositionAndReceivesThoseOfOtherTopics() throws Exception {
        try (MirroredTopic eastTopic = new MirroredTopic(testbed, EAST)) {
            eastTopic.produceRecords(100);
            ConsumerGroup eastGroup = new ConsumerGroup(eastTopic, group.id(), Map.of());
            try (Consumer<String, String> consumer = eastGroup.joinAt(EAST)) {
                expectValues(consumer, 0, 100);
                consumer.commitSync();

                group.consumeAt(NORTH, 0, 30);

                group.awaitPosition(EAST, 30, LAST_VALUE);
                consumer.unsubscribe();
                consumer.subscribe(
                        List.of(eastTopic.name, topic.getPartition(EAST).topic()));
                expectValues(consumer, 30, 100);
                assertThat(eastGroup.fetchCommit(EAST).offset()).isEqualTo(100);
            }
        }
    }

    @Test
    void independentConsumersKeepTheirPositionsUntilFailoverResolvesTheConflict() throws Exception {
        topic.produceRecords(2_900);
        try (Consumer<String, String> ahead = group.joinAt(NORTH);
                Consumer<String, String> behind = group.joinAt(EAST)) {
            expectValues(ahead, 0, 1_500);
            expectValues(behind, 0, 1);
            AtomicInteger nextValue = new AtomicInteger(1);

            waitUntil(() -> {
                int value = nextValue.getAndIncrement();
                expectValues(ahead, value + 1_499, value + 1_500);
                ahead.commitSync();
                expectValues(behind, value, value + 1);
                behind.commitSync();
                assertProblem(HARBOR, "position_conflict", group.id());
            });
            ahead.unsubscribe();
            behind.unsubscribe();

            group.awaitPosition(HARBOR, nextValue.get(), 2_999);
            group.awaitPosition(EAST, nextValue.get(), 2_999);
            group.awaitPosition(NORTH, nextValue.get() + 1_499, 2_999);
            JsonNode report = runCommand(testbed, 1, "failover", "--to", HARBOR, "--group", group.id());
            assertThat(report.at("/groups/0/state").asText()).isEqualToIgnoringCase("conflict_resolved");
            group.consumeAt(HARBOR, nextValue.get(), 1_400);
            group.awaitPosition(NORTH, 1_400, 2_999);
        }
    }

    @Test
    void rehearsalMovesNoOtherGroupAndADeletionRestartsItEverywhere() throws Exception {
        group.consumeAt(NORTH, 0, 30);
        group.awaitPosition(EAST, 30, LAST_VALUE);
        ConsumerGroup trial = topic.createGroup("trial");

        runCommand(testbed, "rehearse", "--site", EAST, "--group", group.id(), "--as", trial.id());
        trial.consumeAt(EAST, 30, 100);
        runCommand(testbed, "delete-group", "--group", group.id());

        assertThat(trial.fetchCommit(NORTH)).isNull();
        for (String site : List.of(NORTH, EAST, HARBOR)) {
            assertThat(group.fetchCommit(site)).as("commit at %s", site).isNull();
        }
        group.consumeAt(HARBOR, 0, 10);
        group.awaitPosition(NORTH, 10, LAST_VALUE);
    }

    /** The coordinator writes the same tombstone for a deleted offset as for an expired one. */
    @Test
    void rewritesAPositionThatExpiredAtTheTarget() throws Exception {
        group.consumeAt(NORTH, 0, 30);
        group.awaitPosition(EAST, 30, LAST_VALUE);

        topic.getAdmin(EAST)
                .deleteConsumerGroupOffsets(group.id(), Set.of(topic.getPartition(EAST)))
                .all()
                .get();

        group.awaitPosition(EAST, 30, LAST_VALUE);
        group.consumeAt(EAST, 30, 100);
    }

    @Test
    void keepsTheTranslationOfAGroupThatWasDeletedAtTheSource() throws Exception {
        group.consumeAt(NORTH, 0, 30);
        group.awaitPosition(EAST, 30, LAST_VALUE);

        topic.getAdmin(NORTH).deleteConsumerGroups(List.of(group.id())).all().get();

        awaitLaterCheckpoint(NORTH, EAST);
        group.consumeAt(EAST, 30, 100);
    }

    @Test
    void distinguishesTheIncarnationsOfARecreatedTopic() throws Exception {
        group.consumeAt(EAST, 0, 30);
        group.awaitPosition(HARBOR, 30, LAST_VALUE);
        topic.awaitLog(EAST, LAST_VALUE);

        topic.getAdmin(NORTH).deleteTopics(List.of(topic.name)).all().get();
        waitUntil(() ->
                assertThat(topic.getAdmin(NORTH).listTopics().names().get()).doesNotContain(topic.name));
        topic.createAtOrigin(Map.of());
        topic.produceRecords(100);
        ConsumerGroup newGroup = topic.createGroup("new");
        newGroup.consumeAt(NORTH, 100, 130);

        newGroup.awaitPosition(HARBOR, 130, 199);
        JsonNode report = runCommand(testbed, 1, "failover", "--to", NORTH, "--group", group.id());
        assertThat(report.at("/groups/0/state").asText()).isEqualToIgnoringCase("diverged");
        newGroup.consumeAt(HARBOR, 130, 200);
        group.awaitPosition(NORTH, 100, 199);
        group.consumeAt(HARBOR, 30, 200);
    }
}
