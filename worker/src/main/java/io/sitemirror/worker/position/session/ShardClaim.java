package io.sitemirror.worker.position.session;

import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.runtime.Backoff;
import io.sitemirror.worker.runtime.Cancellable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/**
 * The commit of the shard's control group, which names the owner and the producers whose commits are translations.
 * It is in the same log as the translations, so every reader sees them in the same order.
 *
 * <p>The commit metadata is {@code 1 OWNER_ID REVISION [PRODUCER_ID:ID_INDEX]...}.
 */
public final class ShardClaim {
    /** The ID index of a producer that only the stored state names. */
    public static final int UNKNOWN_ID_INDEX = -1;

    private static final String FORMAT_VERSION = "1";
    private static final Pattern PRODUCER_PATTERN = Pattern.compile(" (\\d{1,18}):(-1|\\d{1,4})");

    /** Keeps the metadata far below the brokers' default limit of 4,096 characters. */
    private static final int MAX_PUBLISHED_PRODUCER_COUNT = 48;

    /** An acknowledged commit can be lost in a truncation before it is read. */
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(2);

    /** By producer ID, with the most recently used last. */
    private final Map<Long, Integer> idIndexes = new LinkedHashMap<>();

    private final List<Runnable> waitingTasks = new ArrayList<>();
    private final Backoff backoff = new Backoff(Duration.ofMillis(20), Duration.ofMillis(200));
    private final ShardSession session;
    private final String ownerPrefix;
    private Cancellable retry = () -> {};
    private String loggedMetadata = "";

    /** Acknowledged, and not yet expected to have been read. */
    private String acknowledgedMetadata = "";

    private Set<Long> loggedProducerIds = Set.of();
    private @Nullable KafkaException failure;
    private long revision;
    private boolean requestInFlight;
    private boolean acquired;
    private boolean superseded;

    public ShardClaim(ShardSession session) {
        this.session = session;
        ownerPrefix = FORMAT_VERSION + " " + HexFormat.of().toHexDigits(session.getOwnerId());
    }

    /** Fetches the former owner's producers, runs {@code onFetched}, and writes this owner's claim. */
    public void acquireClaim(Runnable onFetched) {
        requestInFlight = true;
        session.getContext()
                .writer()
                .fetchMetadata(
                        session.getControlGroup(),
                        session.getShard().getOffsetsPartition(),
                        session.guardCallback(metadata -> {
                            requestInFlight = false;
                            Map<Long, Integer> addedProducers = new LinkedHashMap<>(idIndexes);
                            idIndexes.clear();
                            idIndexes.putAll(parseProducers(metadata));
                            addedProducers.forEach(this::putProducer);
                            publishClaim();
                            onFetched.run();
                        }),
                        session.guardCallback(error -> {
                            failure = error;
                            session.scheduleTask(backoff.nextDelay(), () -> acquireClaim(onFetched));
                        }));
    }

    /** Returns whether this owner's claim has been read. */
    public boolean isAcquired() {
        return acquired;
    }

    /** Returns whether another owner's claim has been read after this owner's. */
    public boolean isSuperseded() {
        return superseded;
    }

    /** Returns why the claim is not up to date, if a request has failed. */
    public @Nullable KafkaException getFailure() {
        return failure;
    }

    public boolean isTranslator(long producerId) {
        return idIndexes.containsKey(producerId);
    }

    public int getIdIndex(long producerId) {
        return idIndexes.getOrDefault(producerId, UNKNOWN_ID_INDEX);
    }

    /** Returns whether every later owner will take the commits of {@code producerId} for translations. */
    public boolean isPublished(long producerId) {
        return loggedProducerIds.contains(producerId);
    }

    public void addProducer(long producerId, int idIndex) {
        putProducer(producerId, idIndex);
        publishClaim();
    }

    public Set<Long> getPublishedProducerIds() {
        return loggedProducerIds;
    }

    /** Writes the claim again, and runs {@code task} once it was read, which shows that the partition is writable. */
    public void renewClaim(Runnable task) {
        revision++;
        waitingTasks.add(task);
        publishClaim();
    }

    public boolean isRenewing() {
        return !waitingTasks.isEmpty();
    }

    /** Applies a record of the control group. */
    public void applyRecord(GroupRecord record) {
        if (record instanceof GroupRecord.SubscriptionChange) {
            return;
        }
        String metadata = record instanceof GroupRecord.OffsetCommit commit ? commit.metadata() : "";
        Map<Long, Integer> producers = parseProducers(metadata);
        producers.forEach((producerId, idIndex) -> idIndexes.merge(producerId, idIndex, Math::max));
        boolean own = metadata.startsWith(ownerPrefix);
        loggedMetadata = own ? metadata : "";
        loggedProducerIds = own ? producers.keySet() : Set.of();
        superseded |= acquired && !own && record instanceof GroupRecord.OffsetCommit;
        acquired |= own;
        if (acquired && !superseded) {
            publishClaim();
        }
    }

    /** Writes the claim, unless the log has its current value. It is missing after an expiry or a deletion. */
    private void publishClaim() {
        String metadata = ownerPrefix + " " + revision
                + idIndexes.entrySet().stream()
                        .skip(Math.max(0, idIndexes.size() - MAX_PUBLISHED_PRODUCER_COUNT))
                        .map(entry -> " " + entry.getKey() + ":" + entry.getValue())
                        .collect(Collectors.joining());
        if (metadata.equals(loggedMetadata)) {
            failure = null;
            backoff.reset();
            waitingTasks.forEach(task -> session.scheduleTask(Duration.ZERO, task));
            waitingTasks.clear();
        } else if (!requestInFlight && !metadata.equals(acknowledgedMetadata)) {
            requestInFlight = true;
            retry.cancel();
            // The commit thread has enough connections for the claims that wait for a failed replica.
            ShardContext context = session.getContext();
            context.commitScheduler()
                    .execute(() -> context.commitWriter()
                            .commitMetadata(
                                    session.getControlGroup(),
                                    session.getShard().getOffsetsPartition(),
                                    metadata,
                                    () -> context.scheduler()
                                            .execute(session.guardTask(() -> finishRequest(metadata, null))),
                                    error -> context.scheduler()
                                            .execute(session.guardTask(() -> finishRequest("", error)))));
        }
    }

    private void putProducer(long producerId, int idIndex) {
        if (idIndex != UNKNOWN_ID_INDEX && !isPublished(producerId)) {
            idIndexes.remove(producerId);
        }
        idIndexes.merge(producerId, idIndex, Math::max);
    }

    private void finishRequest(String acknowledged, @Nullable KafkaException error) {
        requestInFlight = false;
        acknowledgedMetadata = acknowledged;
        failure = error;
        retry = session.scheduleTask(error == null ? READ_TIMEOUT : backoff.nextDelay(), () -> {
            acknowledgedMetadata = "";
            publishClaim();
        });
        if (error == null) {
            publishClaim();
        }
    }

    private static Map<Long, Integer> parseProducers(String metadata) {
        Map<Long, Integer> producers = new LinkedHashMap<>();
        PRODUCER_PATTERN
                .matcher(metadata)
                .results()
                .forEach(match -> producers.put(Long.parseLong(match.group(1)), Integer.parseInt(match.group(2))));
        return producers;
    }
}
