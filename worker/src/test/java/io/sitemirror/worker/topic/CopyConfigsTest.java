package io.sitemirror.worker.topic;

import static io.sitemirror.testing.KnownBug.expectFailure;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

class CopyConfigsTest {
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
        assertThat(followOrigin(TIERED_CONFIGS, TIERED_CONFIGS, Map.of())).containsAllEntriesOf(TIERED_CONFIGS);
    }

    @Test
    void limitsTheLocalRetentionAfterTheOriginDisablesTiering() {
        assertThat(followOrigin(TIERED_CONFIGS, Map.of("retention.ms", "86400000"), Map.of()))
                .containsEntry("retention.ms", "86400000")
                .containsEntry("local.retention.ms", "-2");
    }

    @Test
    void tieredCopyRetainsEverythingOnceItsOriginIsCompacted() {
        assertThat(followOrigin(TIERED_CONFIGS, Map.of("cleanup.policy", "compact"), Map.of()))
                .containsEntry("cleanup.policy", "delete")
                .containsEntry("retention.ms", "-1");
    }

    @Test
    void recognizesTheSizeLimitThatThePreviousReleaseDerived() {
        Map<String, String> originConfigs = Map.of("retention.bytes", "1000000000", "segment.bytes", "2000000");
        CopyRetention retention = new CopyRetention(new CopyInputs(
                createOrigin(originConfigs),
                Map.of("retention.bytes", "8032000049"),
                originConfigs,
                Map.of(),
                Map.of(),
                new RecordGrowth(1_000, 1.05),
                0,
                false,
                CopyInputs.Compaction.NORMAL,
                CopyInputs.Bound.UNCHANGED,
                Set.of()));
        assertThat(retention.getKeptLimits()).isEmpty();
        assertThat(retention.toConfigs()).containsEntry("retention.bytes", "1397935505");
    }

    /** The last measurement saw records of 1,000 bytes. The origin then fills its limit with records of 50. */
    @Test
    void sizeLimitCoversABurstOfSmallRecordsBeforeTheNextMeasurement() {
        Map<String, String> originConfigs = Map.of("retention.bytes", "1000000000", "segment.bytes", "2000000");
        CopyRetention retention = new CopyRetention(new CopyInputs(
                createOrigin(originConfigs),
                Map.of(),
                Map.of(),
                Map.of(),
                Map.of(),
                new RecordGrowth(1_049, 1.049),
                0,
                false,
                CopyInputs.Compaction.NORMAL,
                CopyInputs.Bound.UNCHANGED,
                Set.of()));

        expectFailure(
                "size-limit-ignores-recompression",
                "size limit",
                () -> assertThat(Long.parseLong(retention.toConfigs().get("retention.bytes")))
                        .as("size limit")
                        .isGreaterThanOrEqualTo(1_000_000_000L / 50 * (50 + 49)));
    }

    @Test
    void copyWithARetentionMarginFollowsItsOrigin() {
        Map<String, String> hour = Map.of("retention.ms", "3600000");
        Map<String, String> configs = updateCopy(deriveNewConfigs(hour), hour, hour, Map.of(), true);
        assertThat(configs).containsEntry("retention.ms", "4200000");

        assertThat(updateCopy(configs, hour, Map.of("retention.ms", "60000"), Map.of(), true))
                .containsEntry("retention.ms", "660000");
        assertThat(updateCopy(configs, hour, Map.of("retention.ms", "-1"), Map.of(), true))
                .containsEntry("retention.ms", "-1");
        assertThat(updateCopy(configs, hour, hour, Map.of("retention.ms", "5"), true))
                .containsEntry("retention.ms", "5");
    }

    /** Returns the effective configs of a copy after its origin's have changed. */
    private static Map<String, String> followOrigin(
            Map<String, String> previousConfigs, Map<String, String> originConfigs, Map<String, String> overrides) {
        return updateCopy(deriveNewConfigs(previousConfigs), previousConfigs, originConfigs, overrides, false);
    }

    private static Map<String, String> updateCopy(
            Map<String, String> currentConfigs,
            Map<String, String> previousConfigs,
            Map<String, String> originConfigs,
            Map<String, String> overrides,
            boolean hasRetentionMargin) {
        Map<String, String> configs = new HashMap<>(currentConfigs);
        configs.putAll(CopyConfigs.computeExpected(new CopyInputs(
                createOrigin(originConfigs),
                configs,
                previousConfigs,
                Map.of(),
                overrides,
                RecordGrowth.UNKNOWN,
                0,
                hasRetentionMargin,
                CopyInputs.Compaction.NORMAL,
                CopyInputs.Bound.UNCHANGED,
                Set.of())));
        return configs;
    }

    private static Map<String, String> deriveNewConfigs(Map<String, String> originConfigs) {
        return CopyConfigs.computeExpected(CopyInputs.forNewCopy(createOrigin(originConfigs), Map.of()));
    }

    private static OriginTopic createOrigin(Map<String, String> configs) {
        return new OriginTopic("north", "orders", new Uuid(1, 1), 1, configs);
    }
}
