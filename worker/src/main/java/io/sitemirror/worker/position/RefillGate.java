package io.sitemirror.worker.position;

import io.sitemirror.worker.proto.GroupSummary;
import io.sitemirror.worker.proto.PositionsRequest;
import io.sitemirror.worker.proto.PositionsResponse;
import io.sitemirror.worker.runtime.FaultHandler;
import io.sitemirror.worker.runtime.Scheduler;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a recreated copy empty until its running consumers have left the offsets of the deleted one. In an empty log no such
 * offset is valid, and no reset policy skips a record.
 */
final class RefillGate {
    private static final String PROBLEM_KIND = "copy_awaits_consumers";
    private static final long QUERY_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

    /** Lets the position owners restore the offsets, and consumers that commit nothing find the new topic. */
    private static final long MIN_HOLD_NANOS = Duration.ofSeconds(5).toNanos();

    private static final long PROBLEM_DELAY_NANOS = Duration.ofSeconds(20).toNanos();

    /** Exceeds the default {@code max.poll.interval.ms}. */
    private static final Duration MAX_HOLD = Duration.ofMinutes(6);

    private static final int MAX_REPORTED_GROUP_COUNT = 5;

    private static final class Hold {
        final Uuid topicId;
        final long startNanos;

        /** The groups that every complete response has named, or null before the first. */
        @Nullable
        Set<String> awaitedGroups;

        Hold(Uuid topicId, long startNanos) {
            this.topicId = topicId;
            this.startNanos = startNanos;
        }
    }

    /** By name, the last incarnation of each copy that may be written. */
    private final Map<String, Uuid> releasedIds = new ConcurrentHashMap<>();

    private final Map<String, Long> removalNanos = new HashMap<>();
    private final Map<String, Hold> holds = new TreeMap<>();
    private final Scheduler scheduler;
    private final ProblemRegistry problems;
    private final Function<PositionsRequest, CompletableFuture<PositionsResponse>> queryOwners;
    private BiConsumer<String, Uuid> releaseListener = (name, topicId) -> {};
    private long queryNanos;
    private boolean queryPending;

    RefillGate(
            Scheduler scheduler,
            ProblemRegistry problems,
            Function<PositionsRequest, CompletableFuture<PositionsResponse>> queryOwners) {
        this.scheduler = scheduler;
        this.problems = problems;
        this.queryOwners = queryOwners;
        queryNanos = scheduler.getNanoTime();
    }

    void setReleaseListener(BiConsumer<String, Uuid> listener) {
        releaseListener = listener;
    }

    /** Thread-safe, also for a catalog that this gate has not received yet. */
    boolean isHeld(RemoteTopic copy) {
        return !getReleasedId(copy).equals(copy.topicId());
    }

    /** A worker that has started since the deletion knows of it only from the catalog. */
    private Uuid getReleasedId(RemoteTopic copy) {
        long replacedMs = copy.history().replacedMs();
        boolean recentlyReplaced =
                replacedMs > 0 && scheduler.getCurrentTimeMillis() - replacedMs < MAX_HOLD.toMillis();
        Uuid releasedId = releasedIds.getOrDefault(copy.name(), recentlyReplaced ? Uuid.ZERO_UUID : copy.topicId());
        return replacedMs == 0 && releasedId.equals(Uuid.ZERO_UUID) ? copy.topicId() : releasedId;
    }

    void applyCatalog(TopicCatalog catalog) {
        long nowNanos = scheduler.getNanoTime();
        removalNanos.keySet().removeIf(catalog.remoteTopics()::containsKey);
        for (String name : Set.copyOf(releasedIds.keySet())) {
            if (!catalog.remoteTopics().containsKey(name)) {
                removeHold(name);
                if (nowNanos - removalNanos.computeIfAbsent(name, unused -> nowNanos) > MAX_HOLD.toNanos()) {
                    removalNanos.remove(name);
                    releasedIds.remove(name);
                }
            }
        }
        for (RemoteTopic copy : catalog.remoteTopics().values()) {
            releasedIds.put(copy.name(), getReleasedId(copy));
            Hold hold = holds.get(copy.name());
            if (!isHeld(copy)) {
                removeHold(copy.name());
            } else if (hold == null || !hold.topicId.equals(copy.topicId())) {
                holds.put(copy.name(), new Hold(copy.topicId(), nowNanos));
            }
        }
    }

    void runTick() {
        if (holds.isEmpty() || queryPending || scheduler.getNanoTime() - queryNanos < QUERY_INTERVAL_NANOS) {
            return;
        }
        queryPending = true;
        queryNanos = scheduler.getNanoTime();
        Map<String, Hold> queriedHolds = new TreeMap<>(holds);
        PositionsRequest.Builder request = PositionsRequest.newBuilder();
        holds.forEach((name, hold) -> request.putRecreatedCopies(name, hold.topicId.toString()));
        FaultHandler.guardStage(queryOwners
                .apply(request.build())
                .thenAcceptAsync(
                        response -> {
                            queryPending = false;
                            queriedHolds.entrySet().retainAll(holds.entrySet());
                            queriedHolds.forEach((name, hold) -> applyResponse(name, hold, response));
                        },
                        scheduler));
    }

    private void applyResponse(String name, Hold hold, PositionsResponse response) {
        long heldNanos = scheduler.getNanoTime() - hold.startNanos;
        if (response.getCompleteSitesCount() > 0) {
            Set<String> groups = response.getGroupsList().stream()
                    .filter(group -> group.getMissingTopicsList().contains(name))
                    .map(GroupSummary::getGroup)
                    .collect(Collectors.toCollection(TreeSet::new));
            // A group that starts later fetches a restored offset. Until then, more consumers can reveal themselves.
            if (hold.awaitedGroups != null && heldNanos > MIN_HOLD_NANOS) {
                groups.retainAll(hold.awaitedGroups);
            }
            hold.awaitedGroups = groups;
        }
        Set<String> groups = hold.awaitedGroups;
        if (heldNanos >= (groups != null && groups.isEmpty() ? MIN_HOLD_NANOS : MAX_HOLD.toNanos())) {
            releasedIds.put(name, hold.topicId);
            releaseListener.accept(name, hold.topicId);
            removeHold(name);
        } else if (heldNanos >= PROBLEM_DELAY_NANOS) {
            reportHold(name, groups);
        }
    }

    private void reportHold(String name, @Nullable Set<String> groups) {
        String reason = groups == null
                ? "some position shards have not answered"
                : "groups such as "
                        + groups.stream().limit(MAX_REPORTED_GROUP_COUNT).collect(Collectors.joining(", "))
                        + " may still use its former offsets";
        problems.report(
                PROBLEM_KIND,
                name,
                "The copy was deleted. It is not filled again yet, because " + reason + ".",
                (groups == null ? "Resolve the position problems of this site" : "Stop those groups")
                        + ", or wait up to " + MAX_HOLD.toMinutes() + " minutes.");
    }

    private void removeHold(String name) {
        if (holds.remove(name) != null) {
            problems.clear(PROBLEM_KIND, name);
        }
    }
}
