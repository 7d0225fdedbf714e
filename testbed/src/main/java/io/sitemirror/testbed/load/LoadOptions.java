package io.sitemirror.testbed.load;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The command-line options that define a load, and the values derived from them for this process's shard. */
public final class LoadOptions {
    public static final int COMMIT_INTERVAL_MS = 5_000;

    static final int PARTITIONS_PER_TOPIC = 30;

    private static final int RECORDS_PER_SECOND = 15_000;
    private static final int PARTITION_COUNT = 3_000;
    private static final int GROUP_COUNT = 20_000;
    private static final int RECORD_SIZE = 1_000;
    private static final Pattern SHARD = Pattern.compile("\\s*(\\d{1,4})\\s*/\\s*(\\d{1,4})\\s*");

    @Option(
            names = "--scale",
            paramLabel = "F",
            description =
                    "Multiplies the bixby load: 15,000 records/s and 3,000 partitions per site, and 20,000 groups.")
    private @Nullable Double scale;

    @Option(
            names = "--payload",
            paramLabel = "KIND",
            description = "json (default), random, or compressed (JSON that the producer compresses).")
    private String payload = "json";

    @Option(names = "--seed", paramLabel = "N", description = "Seed of keys, payloads, bursts and groups. Default: 1.")
    private long seed = 1;

    @Option(
            names = "--record-size",
            paramLabel = "BYTES",
            description = "Value size. Above the default, 1000, the record rate falls to keep the byte rate.")
    private int recordSize = RECORD_SIZE;

    @Option(names = "--rate", paramLabel = "N", description = "Records/s per site. Overrides --scale.")
    private @Nullable Double recordRate;

    @Option(names = "--partitions", paramLabel = "N", description = "Partitions per site. Overrides --scale.")
    private @Nullable Integer partitionCount;

    @Option(names = "--groups", paramLabel = "N", description = "Groups at all sites together. Overrides --scale.")
    private @Nullable Integer groupCount;

    @Option(
            names = "--codec",
            paramLabel = "CODEC",
            description =
                    "Producer compression: none, gzip, snappy, lz4 or zstd. Default: zstd for --payload compressed, otherwise none.")
    private @Nullable String codec;

    @Option(names = "--transactional", description = "Write in 100 ms transactions, with aborted ones between them.")
    private boolean transactional;

    @Option(names = "--compacted", description = "Use compacted topics, in which every second record is overwritten.")
    private boolean compacted;

    @Option(
            names = "--timestamp-age",
            paramLabel = "DURATION",
            description = "Backdate record timestamps, as a backfill does.")
    private Duration timestampAge = Duration.ZERO;

    @Option(names = "--hot-partition", description = "Send 90%% of each site's records to one partition.")
    private boolean hotPartition;

    @Option(names = "--single-origin", description = "Write records only at the first site, north.")
    private boolean singleOrigin;

    @Option(
            names = "--prefix",
            paramLabel = "NAME",
            description = "Prefix of the topic and group names, which must be unused. Default: parcels.")
    private String prefix = "parcels";

    @Option(
            names = "--shard",
            paramLabel = "I/N",
            description = "Run and check part I (from 0) of N disjoint parts of the load.")
    private String shard = "0/1";

    @Option(
            names = "--group-ramp-up",
            paramLabel = "DURATION",
            description = "Spread the groups' first commits over this time instead of one commit interval.")
    private Duration groupRampUp = Duration.ZERO;

    private double defaultScale = 1;
    private @Nullable Duration requestTimeout;
    private Map<String, String> topicConfig = Map.of();

    /** Sets configs of all topics of the load. */
    public void setTopicConfig(Map<String, String> config) {
        topicConfig = config;
    }

    /** With Kafka's {@code request.timeout.ms} of 30 s, the checker would measure its own clients' wait for a paused broker. */
    public void useShortRequestTimeout() {
        requestTimeout = Duration.ofSeconds(3);
    }

    public void enableTransactions() {
        transactional = true;
    }

    /** Sets the scale that applies without {@code --scale}. */
    public void setDefaultScale(double value) {
        defaultScale = value;
    }

    /**
     * Unless an option selects the variant, makes the load plain, transactional, compacted or a backfill, by the seed modulo 4.
     * The backfill is transactional, because brokers forget other producers of old records and would duplicate their retries.
     */
    public void selectVariantBySeed() {
        if (!transactional && !compacted && timestampAge.isZero()) {
            int variant = Math.floorMod(seed, 4);
            transactional = variant == 1 || variant == 3;
            compacted = variant == 2;
            timestampAge = Duration.ofDays(variant == 3 ? 2 : 0);
        }
    }

    public String describeVariant() {
        return (transactional ? "transactional" : "idempotent")
                + (compacted ? " compacted" : "")
                + (timestampAge.isZero() ? "" : " backfill");
    }

    /** Throws {@link IllegalArgumentException} for the first invalid option. */
    public void validate() {
        requireRange("--scale", getScale(), 0.0001, 100);
        requireRange("I of --shard I/N", getShardIndex(), 0, getShardCount() - 1);
        requireRange("--record-size", recordSize, 64, 1_000_000);
        requireRange("--rate per shard", getRecordRate(), 0, 2_000_000);
        requireRange("--partitions", partitionCount == null ? 1 : partitionCount, 1, 300_000);
        requireRange("--groups", groupCount == null ? 0 : groupCount, 0, 2_000_000);
        requireChoice("--payload", getPayload(), List.of("json", "random", "compressed"));
        requireChoice("--codec", getCodec(), List.of("none", "gzip", "snappy", "lz4", "zstd"));
        if (!prefix.matches("[A-Za-z0-9][A-Za-z0-9-]{0,99}")) {
            throw new IllegalArgumentException(
                    "--prefix must have 1 to 100 letters, digits or hyphens, but is '" + prefix + "'");
        }
    }

    public double getScale() {
        return scale == null ? defaultScale : scale;
    }

    public long getSeed() {
        return seed;
    }

    public String getPayload() {
        return payload.strip().toLowerCase(Locale.ROOT);
    }

    public int getShardCount() {
        return parseShard(2);
    }

    /** Returns this shard's records per second at each site. */
    public double getRecordRate() {
        double scaledRate = getScale() * RECORDS_PER_SECOND * Math.min(1, (double) RECORD_SIZE / recordSize);
        return (recordRate == null ? scaledRate : recordRate) / getShardCount();
    }

    /** Returns this shard's partitions at each site. */
    public int getPartitionCount() {
        return Math.max(1, getShare(partitionCount, PARTITION_COUNT));
    }

    /** Returns this shard's groups at all sites together. */
    public int getGroupCount() {
        return getShare(groupCount, GROUP_COUNT);
    }

    int getRecordSize() {
        return recordSize;
    }

    String getCodec() {
        String defaultCodec = getPayload().equals("compressed") ? "zstd" : "none";
        return codec == null ? defaultCodec : codec.strip().toLowerCase(Locale.ROOT);
    }

    boolean isTransactional() {
        return transactional;
    }

    boolean isCompacted() {
        return compacted;
    }

    public boolean hasSingleOrigin() {
        return singleOrigin;
    }

    boolean hasHotPartition() {
        return hotPartition;
    }

    Optional<Duration> getRequestTimeout() {
        return Optional.ofNullable(requestTimeout);
    }

    Map<String, String> getTopicConfig() {
        return topicConfig;
    }

    Duration getGroupRampUp() {
        return groupRampUp;
    }

    /** Returns whether the records are older than the default {@code producer.id.expiration.ms}, and not transactional. */
    boolean hasExpiringProducers() {
        return !transactional && timestampAge.toDays() >= 1;
    }

    Duration getTimestampAge() {
        return timestampAge;
    }

    /** Returns a topic, group or transactional ID that no other shard uses. */
    String createName(String kind, int index) {
        return prefix + (getShardCount() == 1 ? "" : "-shard" + getShardIndex()) + "-" + kind + "-" + index;
    }

    /** Returns a generator that depends only on the seed, the shard and the arguments. */
    SplittableRandom createRandom(String purpose, int index) {
        return new SplittableRandom(
                new SplittableRandom(seed).nextLong() ^ (purpose + "/" + getShardIndex() + "/" + index).hashCode());
    }

    private int getShardIndex() {
        return parseShard(1);
    }

    private int parseShard(int group) {
        Matcher matcher = SHARD.matcher(shard);
        if (!matcher.matches()) {
            throw new IllegalArgumentException("--shard must have the form I/N, but is '" + shard + "'");
        }
        return Integer.parseInt(matcher.group(group));
    }

    private int getShare(@Nullable Integer explicitTotal, int unscaledTotal) {
        int total = explicitTotal == null ? (int) Math.round(getScale() * unscaledTotal) : explicitTotal;
        return (total + getShardCount() - 1 - getShardIndex()) / getShardCount();
    }

    private static void requireRange(String option, Number value, Number minimum, Number maximum) {
        if (!(value.doubleValue() >= minimum.doubleValue() && value.doubleValue() <= maximum.doubleValue())) {
            throw new IllegalArgumentException(
                    option + " must be between " + minimum + " and " + maximum + ", but is " + value);
        }
    }

    private static void requireChoice(String option, String value, List<String> choices) {
        if (!choices.contains(value)) {
            throw new IllegalArgumentException(option + " must be one of " + choices + ", but is '" + value + "'");
        }
    }
}
