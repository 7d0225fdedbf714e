package io.sitemirror.worker.topic;

import static org.apache.kafka.common.config.TopicConfig.CLEANUP_POLICY_CONFIG;
import static org.apache.kafka.common.config.TopicConfig.DELETE_RETENTION_MS_CONFIG;
import static org.apache.kafka.common.config.TopicConfig.RETENTION_BYTES_CONFIG;
import static org.apache.kafka.common.config.TopicConfig.RETENTION_MS_CONFIG;

import io.sitemirror.client.OriginHeader;
import java.time.Duration;
import java.util.Map;
import java.util.stream.DoubleStream;

/**
 * Converts the configs that delete records to limits, of which a higher value retains more.
 *
 * <p>The values that workers choose are recognizable without stored state, so that they never count as an operator's,
 * even after a loss of the catalog or a term of a leader of an earlier release.
 */
final class RetentionValues {
    static final long UNLIMITED = Long.MAX_VALUE;
    static final long COMPACTED = 0;

    /** Over 200,000 years, or 7 PB. Unlike -1, it says that the workers delete the records. */
    private static final long TRIMMED = 7_310_000_000_000_000L;

    private static final long MAX_ENCODED_LIMIT = 10_000_000_000_000L;

    /** The last digits of a temporary limit. An operator's value ends in zeros or nines, or is a power of two. */
    private static final long TEMPORARY_SUFFIX = 7_317;

    static final long SUFFIX_MODULUS = 10_000;
    private static final long DEFAULT_RETENTION_MS = Duration.ofDays(7).toMillis();
    private static final long DEFAULT_DELETE_RETENTION_MS = Duration.ofDays(1).toMillis();

    /** The origin header with its two lengths, and one more byte in the record's length. */
    private static final int RECORD_GROWTH_BYTES = OriginHeader.KEY.length() + OriginHeader.SIZE + 3;

    /** The growth of the smallest record, which has 7 bytes, by its header. */
    private static final double MAX_GROWTH_FACTOR = 8;

    private static final long SIZE_SLACK_BYTES = 256 << 20;

    private RetentionValues() {}

    static long parseLimit(Map<String, String> configs, String name) {
        long limit = switch (name) {
            case CLEANUP_POLICY_CONFIG ->
                OriginTopic.isCompactionPolicy(configs.getOrDefault(name, "")) ? COMPACTED : UNLIMITED;
            case RETENTION_MS_CONFIG -> hasDeletePolicy(configs) ? parseRetentionMs(configs) : UNLIMITED;
            case RETENTION_BYTES_CONFIG ->
                hasDeletePolicy(configs) ? CopyConfigs.getNumber(configs, name, UNLIMITED) : UNLIMITED;
            case DELETE_RETENTION_MS_CONFIG -> CopyConfigs.getNumber(configs, name, DEFAULT_DELETE_RETENTION_MS);
            default -> CopyConfigs.getNumber(configs, name, 0);
        };
        return limit < 0 ? UNLIMITED : limit;
    }

    /** Returns the value of {@code retention.ms}, also if the cleanup policy gives it no effect. */
    static long parseRetentionMs(Map<String, String> configs) {
        long retentionMs = CopyConfigs.getNumber(configs, RETENTION_MS_CONFIG, DEFAULT_RETENTION_MS);
        return retentionMs < 0 ? UNLIMITED : retentionMs;
    }

    static boolean hasDeletePolicy(Map<String, String> configs) {
        return configs.getOrDefault(CLEANUP_POLICY_CONFIG, "delete").contains("delete");
    }

    /** Returns a value with which the brokers delete nothing, and from which {@link #decodeKeptLimit} gets {@code keptLimit}. */
    static long encodeTrimmedLimit(long keptLimit) {
        return keptLimit < MAX_ENCODED_LIMIT ? TRIMMED + keptLimit : keptLimit;
    }

    /** Rounds a value of {@link CopyLimits} up to a recognizable one, by less than {@link #SUFFIX_MODULUS}. */
    static long encodeTemporaryLimit(long limit) {
        return limit + Math.floorMod(TEMPORARY_SUFFIX - limit, SUFFIX_MODULUS);
    }

    static boolean isWorkerValue(long value) {
        return isTrimmedValue(value) || value % SUFFIX_MODULUS == TEMPORARY_SUFFIX;
    }

    /** Returns the part of {@code value} that workers did not choose, or 0. */
    static long decodeKeptLimit(long value) {
        if (isTrimmedValue(value)) {
            return value - TRIMMED;
        }
        return isWorkerValue(value) ? 0 : value;
    }

    static boolean isTrimmedValue(long value) {
        return value >= TRIMMED && value < TRIMMED + MAX_ENCODED_LIMIT;
    }

    /** Returns a size limit for a copy that must have one. It covers the origin header of the smallest records. */
    static long getMaxCopySize(Map<String, String> originConfigs) {
        return scaleSizeLimit(originConfigs, MAX_GROWTH_FACTOR, SIZE_SLACK_BYTES);
    }

    /** Returns whether {@code limit} is {@link #getMaxCopySize}, or one that an earlier release has left on a copy. */
    static boolean isScaledSizeLimit(long limit, Map<String, String> originConfigs) {
        return limit == scaleSizeLimit(originConfigs, MAX_GROWTH_FACTOR, 0)
                || DoubleStream.concat(
                                DoubleStream.of(1.125, 1.25, 1.5, 2, 3, 5),
                                DoubleStream.iterate(MAX_GROWTH_FACTOR, factor -> factor * 2)
                                        .limit(30))
                        .anyMatch(factor ->
                                limit != UNLIMITED && limit == scaleSizeLimit(originConfigs, factor, SIZE_SLACK_BYTES));
    }

    /** An origin exceeds its limit by up to a segment. The conversion saturates at {@link #UNLIMITED}. */
    private static long scaleSizeLimit(Map<String, String> originConfigs, double growthFactor, long slackBytes) {
        double originSize =
                parseLimit(originConfigs, RETENTION_BYTES_CONFIG) + 2.0 * CopyConfigs.getSegmentBytes(originConfigs);
        return (long) (originSize * growthFactor + slackBytes + RECORD_GROWTH_BYTES);
    }
}
