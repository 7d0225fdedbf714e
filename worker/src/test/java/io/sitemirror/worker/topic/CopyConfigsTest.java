package io.sitemirror.worker.topic;

import static io.sitemirror.testing.KnownBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CopyConfigsTest {
    private static final String TRIMMED = "7310000000000000";
    private static final Map<String, String> HOUR = Map.of("retention.ms", "3600000");
    private static final Map<String, String> QUICKLY_COMPACTED =
            Map.of("cleanup.policy", "compact", "min.compaction.lag.ms", "0", "max.compaction.lag.ms", "100");
    private static final Map<String, String> TIERED_CONFIGS = Map.of(
            "remote.storage.enable",
            "true",
            "retention.ms",
            "2592000000",
            "local.retention.ms",
            "172800000",
            "local.retention.bytes",
            "-1");

    @Test
    void avoidsTheTimestampLimitThatKafka3TakesForUnset() {
        Map<String, String> configs = deriveNewConfigs(Map.of());
        for (String name : Set.of("message.timestamp.before.max.ms", "message.timestamp.after.max.ms")) {
            assertThat(Long.parseLong(configs.get(name))).isStrictlyBetween(Long.MAX_VALUE / 2, Long.MAX_VALUE);
        }
    }

    @Test
    void limitsTheLocalRetentionToAnOverriddenRetention() {
        assertThat(followOrigin(
                        TIERED_CONFIGS, TIERED_CONFIGS, Map.of("retention.ms", "86400000", "retention.bytes", "5")))
                .containsEntry("retention.ms", "86400000")
                .containsEntry("local.retention.ms", "-2")
                .containsEntry("local.retention.bytes", "-2");
        assertThat(followOrigin(TIERED_CONFIGS, TIERED_CONFIGS, Map.of()))
                .containsEntry("remote.storage.enable", "true")
                .containsEntry("local.retention.ms", "172800000")
                .containsEntry("local.retention.bytes", "-1");
    }

    @Test
    void limitsTheLocalRetentionAfterTheOriginDisablesTiering() {
        assertThat(followOrigin(TIERED_CONFIGS, Map.of("retention.ms", "5"), Map.of("retention.ms", "86400000")))
                .containsEntry("retention.ms", "86400000")
                .containsEntry("local.retention.ms", "-2");
    }

    @Test
    void tieredCopyRetainsEverythingOnceItsOriginIsCompacted() {
        assertThat(followOrigin(TIERED_CONFIGS, Map.of("cleanup.policy", "compact"), Map.of()))
                .containsEntry("cleanup.policy", "delete")
                .containsEntry("retention.ms", "-1");
    }

    @ParameterizedTest
    @ValueSource(strings = {"delete", "compact,delete"})
    void brokersExpireNoRecordOfANewCopy(String cleanupPolicy) {
        assertThat(deriveNewConfigs(
                        Map.of("cleanup.policy", cleanupPolicy, "retention.ms", "45000", "retention.bytes", "1000")))
                .containsEntry("cleanup.policy", cleanupPolicy)
                .containsEntry("retention.ms", TRIMMED)
                .containsEntry("retention.bytes", TRIMMED);
        assertThat(deriveNewConfigs(Map.of("cleanup.policy", cleanupPolicy, "retention.ms", "-1")))
                .containsEntry("retention.ms", "-1")
                .containsEntry("retention.bytes", "-1");
    }

    /** The values are those of 023d4171 with and without a timestamp margin or a bound, and that of a6ff76c. */
    @ParameterizedTest
    @CsvSource({"864000000, 1397935505", "864600000, 8300435505", "604800000, 8032000049", "863999999, 1000000000"})
    void replacesTheLimitsThatAnEarlierReleaseDerived(String retentionMs, String retentionBytes) {
        Map<String, String> originConfigs =
                Map.of("retention.ms", "864000000", "retention.bytes", "1000000000", "segment.bytes", "2000000");
        CopyRetention retention = new CopyRetention(createInputs(
                Map.of("retention.ms", retentionMs, "retention.bytes", retentionBytes),
                createOrigin(originConfigs),
                createOrigin(originConfigs),
                Map.of()));

        assertThat(retention.getKeptLimits()).isEmpty();
        assertThat(retention.toConfigs())
                .containsEntry("retention.ms", TRIMMED)
                .containsEntry("retention.bytes", TRIMMED);
    }

    /** A leader of 023d4171 stores the value that it finds on the copy as a kept limit. */
    @ParameterizedTest
    @ValueSource(longs = {0, 2_592_000_000L})
    void keptRetentionSurvivesALeaderOfAnEarlierRelease(long keptMs) {
        OriginTopic origin = createOrigin(HOUR);
        Map<String, String> configs = new CopyRetention(createInputs(
                        Map.of("retention.ms", Long.toString(Math.max(keptMs, 3_600_000))), origin, origin, Map.of()))
                .toConfigs();
        Map<String, Long> storedLimits = Map.of("retention.ms", Long.parseLong(configs.get("retention.ms")));

        assertThat(new CopyRetention(createInputs(configs, origin, origin, storedLimits)).getKeptLimits())
                .isEqualTo(keptMs == 0 ? Map.of() : Map.of("retention.ms", keptMs));
        assertThat(TrimPolicy.derivePolicy(origin, Map.of(), storedLimits))
                .isEqualTo(new TrimPolicy(keptMs, Math.max(keptMs, 3_600_000), false));
    }

    @Test
    void recordsOfAFormerTopicKeepItsRetention() {
        OriginTopic recreated = new OriginTopic("north", "orders", new Uuid(2, 2), 1, Map.of("retention.ms", "1000"));
        CopyRetention retention =
                new CopyRetention(createInputs(deriveNewConfigs(HOUR), createOrigin(HOUR), recreated, Map.of()));

        assertThat(TrimPolicy.derivePolicy(recreated, Map.of(), retention.getKeptLimits()))
                .isEqualTo(new TrimPolicy(3_600_000, 3_600_000, false));
    }

    /** The brokers delete by the copy's own segments, whatever the origin retains. */
    @Test
    void copyUnderANewRetentionCapExpiresNoRecordByItself() {
        Map<String, String> configs = new CopyRetention(createInputs(
                        deriveNewConfigs(HOUR), createOrigin(HOUR), CopyLimits.NONE, false, Set.of("retention.ms")))
                .toConfigs();

        expectFailure(
                "copy-expires-without-delete-acl",
                "expiry limit",
                () -> assertThat(CopyRetention.hasExpiryLimit(configs))
                        .as("expiry limit in %s", configs)
                        .isFalse());
    }

    /** Only the former limits are offered to peers. */
    @ParameterizedTest
    @ValueSource(longs = {1_000, 3_600_000})
    void operatorsRetentionIsNoFormerLimit(long recreatedMs) {
        OriginTopic recreated = new OriginTopic(
                "north", "orders", new Uuid(2, 2), 1, Map.of("retention.ms", Long.toString(recreatedMs)));
        Map<String, String> configs = new HashMap<>(deriveNewConfigs(HOUR));
        configs.put("retention.ms", "-1");
        Map<String, Long> expected = recreatedMs == 1_000 ? Map.of("retention.ms", 3_600_000L) : Map.of();

        CopyRetention first = new CopyRetention(createInputs(configs, createOrigin(HOUR), recreated, Map.of()));
        CopyRetention later =
                new CopyRetention(createInputs(first.toConfigs(), recreated, recreated, first.getKeptLimits()));

        assertThat(later.getKeptLimits()).isEqualTo(Map.of("retention.ms", Long.MAX_VALUE));
        assertThat(first.findFormerLimits(Map.of())).isEqualTo(expected);
        assertThat(later.findFormerLimits(expected)).isEqualTo(expected);
    }

    @Test
    void temporaryLimitsAreNeverKept() {
        Map<String, String> originConfigs = Map.of(
                "cleanup.policy",
                "compact,delete",
                "retention.ms",
                "1000",
                "retention.bytes",
                "1000",
                "min.compaction.lag.ms",
                "0");
        OriginTopic origin = createOrigin(originConfigs);
        Map<String, String> limited = CopyConfigs.computeExpected(createInputs(
                deriveNewConfigs(originConfigs), origin, new CopyLimits(300_000, false, false), false, Set.of()));
        assertThat(limited).containsEntry("min.compaction.lag.ms", "307317");
        // Release 0.3.0 set these without the Delete ACL.
        limited.putAll(Map.of("retention.ms", "107317", "retention.bytes", "207317"));

        assertThat(CopyConfigs.computeExpected(createInputs(limited, origin, origin, Map.of())))
                .isEqualTo(deriveNewConfigs(originConfigs));
    }

    @Test
    void pendingDeletionAddsThePolicyWithoutALimitAndIsNeverKept() {
        Map<String, String> originConfigs = Map.of(
                "cleanup.policy", "compact", "retention.ms", "1", "retention.bytes", "1", "min.compaction.lag.ms", "0");
        OriginTopic origin = createOrigin(originConfigs);
        Map<String, String> configs = deriveNewConfigs(originConfigs);
        Map<String, String> pending = CopyConfigs.computeExpected(
                createInputs(configs, origin, new CopyLimits(0, true, false), false, Set.of()));
        assertThat(pending)
                .containsEntry("cleanup.policy", "compact,delete")
                .containsEntry("retention.ms", "-1")
                .containsEntry("retention.bytes", "-1");
        assertThat(CopyConfigs.computeExpected(createInputs(pending, origin, origin, Map.of())))
                .isEqualTo(configs);
    }

    @ParameterizedTest
    @CsvSource({"retention.ms, -1", "cleanup.policy, compact"})
    void keptRetentionAppliesAfterTheOriginHasBecomeUnlimited(String name, String value) {
        OriginTopic origin = createOrigin(Map.of(name, value));
        assertThat(TrimPolicy.derivePolicy(origin, Map.of(), Map.of("retention.ms", Long.MAX_VALUE)))
                .isNull();
        assertThat(TrimPolicy.derivePolicy(origin, Map.of(), Map.of("retention.ms", 5_000L)))
                .isEqualTo(new TrimPolicy(5_000, Long.MAX_VALUE, false));
    }

    @Test
    void postponedCompactionStaysWithinTheMaximumLag() {
        Map<String, String> originConfigs = Map.of("cleanup.policy", "compact", "max.compaction.lag.ms", "60000");

        assertThat(CopyConfigs.computeExpected(createInputs(
                        deriveNewConfigs(originConfigs),
                        createOrigin(originConfigs),
                        new CopyLimits(86_400_000, false, false),
                        false,
                        Set.of())))
                .containsEntry("min.compaction.lag.ms", "57317");
    }

    @Test
    void compactionWaitsUntilAChangeOfTheOriginsPolicyHasArrived() {
        assertThat(deriveNewConfigs(QUICKLY_COMPACTED))
                .containsEntry("min.compaction.lag.ms", "27317")
                .containsEntry("max.compaction.lag.ms", "27317");
        assertThat(followOrigin(QUICKLY_COMPACTED, QUICKLY_COMPACTED, Map.of("min.compaction.lag.ms", "0")))
                .containsEntry("min.compaction.lag.ms", "0")
                .containsEntry("max.compaction.lag.ms", "100");
        assertThat(followOrigin(QUICKLY_COMPACTED, QUICKLY_COMPACTED, Map.of("max.compaction.lag.ms", "500")))
                .containsEntry("min.compaction.lag.ms", "0")
                .containsEntry("max.compaction.lag.ms", "500");
    }

    @Test
    void rollbackRestoresBothCompactionLags() {
        assertThat(CopyRetention.getPlainLimits(createOrigin(QUICKLY_COMPACTED), deriveNewConfigs(QUICKLY_COMPACTED)))
                .isEqualTo(Map.of("min.compaction.lag.ms", "0", "max.compaction.lag.ms", "100"));
    }

    @Test
    void pausedCompactionExceedsTheMaximumLagAndIsNeverKept() {
        OriginTopic origin = createOrigin(QUICKLY_COMPACTED);
        Map<String, String> configs = deriveNewConfigs(QUICKLY_COMPACTED);

        Map<String, String> paused = CopyConfigs.computeExpected(
                createInputs(configs, origin, CopyLimits.NONE.withCompactionPaused(), false, Set.of()));

        assertThat(paused)
                .containsEntry("cleanup.policy", "compact")
                .containsEntry("min.compaction.lag.ms", TRIMMED)
                .containsEntry("max.compaction.lag.ms", TRIMMED);
        assertThat(CopyConfigs.computeExpected(createInputs(paused, origin, origin, Map.of())))
                .isEqualTo(configs);
    }

    @ParameterizedTest
    @CsvSource({"min.compaction.lag.ms, true", "max.compaction.lag.ms, true", "segment.ms, false"})
    void compactionCannotPauseIfTheBrokersRejectALag(String rejectedName, boolean expectedEnforced) {
        CopyRetention retention = new CopyRetention(createInputs(
                deriveNewConfigs(QUICKLY_COMPACTED),
                createOrigin(QUICKLY_COMPACTED),
                CopyLimits.NONE.withCompactionPaused(),
                false,
                Set.of(rejectedName)));

        assertThat(retention.isCompactionEnforced()).isEqualTo(expectedEnforced);
    }

    @ParameterizedTest
    @CsvSource({"false, 3600000", "true, 4200000"})
    void copyHasItsOriginsRetentionIfTheBrokersRejectALongerOne(boolean hasRetentionMargin, String expectedMs) {
        CopyRetention retention = new CopyRetention(
                createInputs(HOUR, createOrigin(HOUR), CopyLimits.NONE, hasRetentionMargin, Set.of("retention.ms")));

        assertThat(retention.toConfigs()).containsEntry("retention.ms", expectedMs);
        assertThat(retention.getEnforcedNames()).containsExactly("retention.ms");
    }

    @ParameterizedTest
    @CsvSource({
        "retention.ms, 60000, 0",
        "retention.ms, 3600000,",
        "retention.ms, -1,",
        "retention.bytes, 500, 0",
        "retention.bytes, -1, 3600000",
        "cleanup.policy, compact,"
    })
    void overrideThatRetainsMoreStopsTheDeletionWithTheOrigin(String name, String value, Long expectedMinAgeMs) {
        OriginTopic origin = createOrigin(Map.of("retention.ms", "3600000", "retention.bytes", "1000"));

        assertThat(Optional.ofNullable(TrimPolicy.derivePolicy(origin, Map.of(name, value), Map.of()))
                        .map(TrimPolicy::minAgeMs))
                .isEqualTo(Optional.ofNullable(expectedMinAgeMs));
    }

    @ParameterizedTest
    @CsvSource({"60000, true", "3600000, false", "-1, false"})
    void compactedCopyFollowsAPurgeUnlessItsOverrideRetainsAsMuch(String retentionMs, boolean followsPurge) {
        OriginTopic origin = createOrigin(Map.of("cleanup.policy", "compact", "retention.ms", "3600000"));

        assertThat(TrimPolicy.derivePolicy(origin, Map.of("retention.ms", retentionMs), Map.of()) != null)
                .isEqualTo(followsPurge);
    }

    /** Returns the effective configs of a copy after its origin's have changed. */
    private static Map<String, String> followOrigin(
            Map<String, String> previousConfigs, Map<String, String> originConfigs, Map<String, String> overrides) {
        Map<String, String> configs = new HashMap<>(deriveNewConfigs(previousConfigs));
        configs.putAll(CopyConfigs.computeExpected(new CopyInputs(
                createOrigin(originConfigs),
                configs,
                false,
                createOrigin(previousConfigs),
                Map.of(),
                Map.of(),
                overrides,
                CopyLimits.NONE,
                0,
                false,
                CopyInputs.Compaction.NORMAL,
                Set.of())));
        return configs;
    }

    private static CopyInputs createInputs(
            Map<String, String> currentConfigs,
            OriginTopic previous,
            OriginTopic origin,
            Map<String, Long> keptLimits) {
        return new CopyInputs(
                origin,
                currentConfigs,
                false,
                previous,
                keptLimits,
                Map.of(),
                Map.of(),
                CopyLimits.NONE,
                0,
                false,
                CopyInputs.Compaction.NORMAL,
                Set.of());
    }

    private static CopyInputs createInputs(
            Map<String, String> currentConfigs,
            OriginTopic origin,
            CopyLimits limits,
            boolean hasRetentionMargin,
            Set<String> rejectedNames) {
        return new CopyInputs(
                origin,
                currentConfigs,
                false,
                origin,
                Map.of(),
                Map.of(),
                Map.of(),
                limits,
                0,
                hasRetentionMargin,
                CopyInputs.Compaction.NORMAL,
                rejectedNames);
    }

    private static Map<String, String> deriveNewConfigs(Map<String, String> originConfigs) {
        return CopyConfigs.computeExpected(CopyInputs.forNewCopy(createOrigin(originConfigs), Map.of()));
    }

    private static OriginTopic createOrigin(Map<String, String> configs) {
        return new OriginTopic("north", "orders", new Uuid(1, 1), 1, configs);
    }
}
