package io.sitemirror.worker.topic.reconcile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sitemirror.worker.testing.TestConfigs;
import io.sitemirror.worker.topic.CopyRetention;
import io.sitemirror.worker.topic.FormerTopics;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TrimPolicy;
import io.sitemirror.worker.topic.export.RelayedTopics.RelayedTopic;
import io.sitemirror.worker.topic.export.SiteExports;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Every copy has the same protections. Each case covers all beginnings and topic types at once, to share the cycles. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class CopyProtectionIT {
    private static final long FORMER_RETENTION_MS = 9_000_000;
    private static final int FORMER_PARTITION_COUNT = 2;

    /** In each state but the first, only the peer can fill the copy. */
    enum OriginState {
        EXPORTING,
        DARK,
        LOST,
        TOPIC_DELETED
    }

    enum Beginning {
        /** Was created from the origin's list, before the origin reached its state. */
        EXISTING,
        NEW,
        REFILLED,
        /** An empty topic already has the copy's name. */
        ADOPTED
    }

    enum TopicType {
        PLAIN("delete", FormerTopics.NONE),
        COMPACTED("compact", FormerTopics.NONE),
        COMPACTED_WITH_RETENTION("compact,delete", FormerTopics.NONE),
        RECREATED_WITH_SHORTER_RETENTION(
                "delete", new FormerTopics(FORMER_PARTITION_COUNT, Map.of("retention.ms", FORMER_RETENTION_MS))),
        RECREATED_AS_COMPACTED(
                "compact", new FormerTopics(FORMER_PARTITION_COUNT, Map.of("cleanup.policy", Long.MAX_VALUE)));

        final String cleanupPolicy;

        @SuppressWarnings("ImmutableEnumChecker")
        final FormerTopics formerTopics;

        TopicType(String cleanupPolicy, FormerTopics formerTopics) {
            this.cleanupPolicy = cleanupPolicy;
            this.formerTopics = formerTopics;
        }
    }

    private record Case(Beginning beginning, TopicType type, OriginTopic origin) {
        String getCopyName() {
            return "north." + origin.name();
        }
    }

    private final ReconcilerFixture harbor = new ReconcilerFixture();

    @AfterAll
    void stopBroker() throws Exception {
        harbor.close();
    }

    @ParameterizedTest
    @EnumSource
    void copyKeepsWhatItsPeerKeeps(OriginState state) {
        List<Case> cases = createCases(state);
        List<Case> earlierCases = selectCases(cases, Beginning.EXISTING, Beginning.REFILLED);
        resetSites();
        exportTopics(earlierCases);
        waitForCopies(earlierCases, copy -> {});
        for (Case adopted : selectCases(cases, Beginning.ADOPTED)) {
            harbor.createTopic(adopted.getCopyName(), 1);
        }
        Map<String, Uuid> deletedIds = new HashMap<>();
        for (Case refilled : selectCases(cases, Beginning.REFILLED)) {
            deletedIds.put(refilled.getCopyName(), getCopy(refilled).topicId());
            harbor.deleteTopic(refilled.getCopyName());
        }
        harbor.runCyclesUntil(
                () -> assertThat(harbor.getCatalog().remoteTopics().keySet()).noneMatch(deletedIds::containsKey));

        enterState(state, cases);
        harbor.clockOffset = harbor.clockOffset.plusSeconds(7);
        if (state == OriginState.DARK) {
            harbor.runCyclesUntil(() -> {});
            harbor.clockOffset = harbor.clockOffset.plusSeconds(5);
        }
        waitForCopies(cases, copy -> assertProtections(state, copy));

        harbor.formerTopics.clear();
        harbor.relayedTopics.clear();
        harbor.replaceLeader();
        for (int cycleIndex = 0; cycleIndex < 2; cycleIndex++) {
            harbor.runCyclesUntil(() -> {});
            cases.forEach(copy -> assertProtections(state, copy));
        }
    }

    /** The first records of a fill can be old enough for the cleaner. */
    @ParameterizedTest
    @EnumSource(names = "EXPORTING", mode = EnumSource.Mode.EXCLUDE)
    void copyIsCreatedWithItsCompactionPaused(OriginState state) {
        Case created = createCase("first-cycle-" + state, Beginning.NEW, TopicType.COMPACTED);
        resetSites();
        enterState(state, List.of(created));
        waitForCopies(List.of(created), copy -> {});
        assertThat(getCopy(created).compactsForOrigin()).isFalse();
        assertThat(CopyRetention.isCompactionPaused(waitForConfigs(created))).isTrue();
    }

    @Test
    void operatorOwnsTheConfigsOfAnEndedCopyOnceItIsProtected() {
        Case ended = createCase("ended", Beginning.EXISTING, TopicType.COMPACTED);
        resetSites();
        exportTopics(List.of(ended));
        waitForCopies(List.of(ended), copy -> {});
        exportTopics(List.of());
        waitForCopies(List.of(ended), copy -> assertProtections(OriginState.TOPIC_DELETED, copy));
        harbor.setConfigs(ended.getCopyName(), Map.of("min.compaction.lag.ms", "0"));
        harbor.runCyclesUntil(() -> {});
        assertThat(harbor.describeConfigs(ended.getCopyName())).containsEntry("min.compaction.lag.ms", "0");
    }

    private void assertProtections(OriginState state, Case testCase) {
        RemoteTopic copy = getCopy(testCase);
        Map<String, String> configs = harbor.describeConfigs(copy.name());
        assertThat(configs).as("configs of %s", copy.name()).isNotEmpty();
        assertThat(copy.partitionCount())
                .as("partitions of %s", copy.name())
                .isEqualTo(Math.max(1, testCase.type().formerTopics.partitionCount()));
        assertThat(copy.origin()).isEqualTo(testCase.origin());
        assertThat(CopyRetention.hasExpiryLimit(configs))
                .as("expiry of %s", copy.name())
                .isFalse();

        boolean expectedCompaction = state == OriginState.EXPORTING
                && testCase.origin().isCompacted()
                && testCase.type() != TopicType.RECREATED_AS_COMPACTED;
        assertThat(OriginTopic.isCompactionPolicy(configs.get("cleanup.policy"))
                        && !CopyRetention.isCompactionPaused(configs))
                .as("compaction of %s", copy.name())
                .isEqualTo(expectedCompaction);
        assertThat(copy.compactsForOrigin())
                .as("subscriptions of %s", copy.name())
                .isEqualTo(expectedCompaction);
        if (testCase.type() == TopicType.RECREATED_AS_COMPACTED) {
            assertThat(configs).as("configs of %s", copy.name()).containsEntry("cleanup.policy", "delete");
        } else if (testCase.type() == TopicType.RECREATED_WITH_SHORTER_RETENTION) {
            assertThat(TrimPolicy.derivePolicy(
                            copy.origin(),
                            Map.of(),
                            harbor.store.getState().getKeptLimits(copy.name(), copy.topicId())))
                    .as("trim policy of %s", copy.name())
                    .returns(FORMER_RETENTION_MS, TrimPolicy::replacedRetentionMs);
        }
    }

    /** The copy of a deleted topic is not refilled, because an operator has deleted it to erase the topic. */
    private static List<Case> createCases(OriginState state) {
        List<Case> cases = new ArrayList<>();
        for (Beginning beginning : Beginning.values()) {
            if (state != OriginState.TOPIC_DELETED || beginning != Beginning.REFILLED) {
                Stream.of(TopicType.values()).forEach(type -> cases.add(createCase(state.name(), beginning, type)));
            }
        }
        return cases;
    }

    private static Case createCase(String prefix, Beginning beginning, TopicType type) {
        Map<String, String> configs =
                Map.of("cleanup.policy", type.cleanupPolicy, "retention.ms", "1000", "min.compaction.lag.ms", "0");
        return new Case(
                beginning,
                type,
                new OriginTopic("north", prefix + "-" + beginning + "-" + type, Uuid.randomUuid(), 1, configs));
    }

    private static List<Case> selectCases(List<Case> cases, Beginning... beginnings) {
        return cases.stream()
                .filter(copy -> List.of(beginnings).contains(copy.beginning()))
                .toList();
    }

    private void resetSites() {
        harbor.config.set(TestConfigs.createThreeSites(""));
        harbor.relayedTopics.clear();
        harbor.formerTopics.clear();
        exportTopics(List.of());
        harbor.runCyclesUntil(() -> {});
    }

    private void enterState(OriginState state, List<Case> cases) {
        switch (state) {
            case EXPORTING -> exportTopics(cases);
            case TOPIC_DELETED -> exportTopics(List.of());
            case DARK, LOST -> harbor.exports.clear();
        }
        if (state == OriginState.LOST) {
            harbor.config.set(ReconcilerFixture.createConfigWithLostNorth(""));
        }
        for (Case copy : cases) {
            harbor.formerTopics.put(copy.getCopyName(), copy.type().formerTopics);
            if (state != OriginState.EXPORTING) {
                harbor.relayedTopics.add(
                        new RelayedTopic(copy.origin(), "east", true, state == OriginState.TOPIC_DELETED));
            }
        }
    }

    private void exportTopics(List<Case> cases) {
        Map<String, OriginTopic> topics = new HashMap<>();
        cases.forEach(copy -> topics.put(copy.origin().name(), copy.origin()));
        harbor.exports.put("north", new SiteExports(topics, Set.of(), false));
    }

    private void waitForCopies(List<Case> cases, Consumer<Case> assertions) {
        harbor.runCyclesUntil(() -> cases.forEach(copy -> {
            assertThat(harbor.getCatalog().remoteTopics().keySet()).contains(copy.getCopyName());
            assertions.accept(copy);
        }));
    }

    /** Runs no cycle. */
    private Map<String, String> waitForConfigs(Case copy) {
        return await().atMost(ReconcilerFixture.TIMEOUT)
                .until(() -> harbor.describeConfigs(copy.getCopyName()), configs -> !configs.isEmpty());
    }

    private RemoteTopic getCopy(Case copy) {
        return Objects.requireNonNull(harbor.getCatalog().remoteTopics().get(copy.getCopyName()));
    }
}
