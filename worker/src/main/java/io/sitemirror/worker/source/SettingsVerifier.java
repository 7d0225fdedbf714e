package io.sitemirror.worker.source;

import io.sitemirror.worker.kafka.metadata.SettingsReader;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.Scheduler;
import io.sitemirror.worker.topic.AclPolicy;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.Restriction;
import io.sitemirror.worker.topic.TopicAccess;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.SecurityDisabledException;
import org.jspecify.annotations.Nullable;

/**
 * Compares the brokers' ACLs and {@code cleanup.policy} with the catalog, which is a cycle older. A lookup starts after
 * the requests that it answers, so it sees each change that preceded a record which was fetched before such a request. All
 * streams of a worker share the lookups.
 */
public final class SettingsVerifier {
    /** A lookup precedes the next by this multiple of its duration, which bounds the load that many ACLs cause. */
    private static final int INTERVAL_FACTOR = 4;

    /** Below the interval of the fetches, so that a chunk seldom waits for it. */
    private static final Duration MIN_INTERVAL = Duration.ofMillis(5);

    /** An unanswered lookup is repeated, because the metadata service replaces a frozen broker before its requests fail. */
    private static final Duration MAX_INTERVAL = Duration.ofMillis(500);

    private final Scheduler scheduler;
    private final SettingsReader reader;
    private final Lookup aclLookup = new Lookup(this::readAcls);
    private final Lookup policyLookup = new Lookup(this::readPolicies);
    private final Map<String, String> digestsByTopic = new HashMap<>();
    private TopicAccess access = new TopicAccess(AclPolicy.UNKNOWN, Set.of());

    public SettingsVerifier(Scheduler scheduler, SettingsReader reader) {
        this.scheduler = scheduler;
        this.reader = reader;
    }

    /** Returns whether a change of the settings of {@code topic} could make a copy disclose or compact its records. */
    static boolean needsVerification(OriginTopic topic, Predicate<String> isAclExempt) {
        return topic.isCompacted() || dependsOnAcls(topic, isAclExempt);
    }

    /** Passes whether the brokers still have the settings of {@code topic} to {@code onResult}. */
    public void verifySettings(OriginTopic topic, Predicate<String> isAclExempt, Consumer<Boolean> onResult) {
        Consumer<Boolean> onPolicyResult = unchanged -> {
            if (unchanged && dependsOnAcls(topic, isAclExempt)) {
                aclLookup.addRequest(topic, onResult);
            } else {
                onResult.accept(unchanged);
            }
        };
        if (topic.isCompacted()) {
            policyLookup.addRequest(topic, onPolicyResult);
        } else {
            scheduler.execute(() -> onPolicyResult.accept(true));
        }
    }

    private static boolean dependsOnAcls(OriginTopic topic, Predicate<String> isAclExempt) {
        return topic.hasRestriction()
                && !Restriction.fromConfigs(topic.configs()).aclDigest().isEmpty()
                && !isAclExempt.test(topic.name());
    }

    private void readAcls(Set<String> topics, Lookup.Round round) {
        reader.listTopicAcls(acls -> round.finish(createAclTest(acls)), failure -> {
            if (failure instanceof SecurityDisabledException) {
                round.finish(topic -> true);
            } else {
                round.fail(failure);
            }
        });
    }

    private Predicate<OriginTopic> createAclTest(Set<AclBinding> acls) {
        if (!access.hasSameRules(AclPolicy.UNKNOWN, acls)) {
            access = new TopicAccess(AclPolicy.UNKNOWN, acls);
            digestsByTopic.clear();
        }
        return topic -> Restriction.fromConfigs(topic.configs())
                .hasEntryDigest(digestsByTopic.computeIfAbsent(topic.name(), access::computeEntryDigest));
    }

    private void readPolicies(Set<String> topics, Lookup.Round round) {
        reader.findCompactedTopics(
                topics, compacted -> round.finish(topic -> compacted.contains(topic.name())), round::fail);
    }

    /** The requests for one kind of setting. */
    private final class Lookup {
        private record Request(OriginTopic topic, Consumer<Boolean> onResult) {}

        private final ArrayDeque<Request> requests = new ArrayDeque<>();
        private final BiConsumer<Set<String>, Round> startReading;
        private @Nullable Cancellable timer;
        private long requestCount;
        private long nextRoundNanos = Long.MIN_VALUE;

        Lookup(BiConsumer<Set<String>, Round> startReading) {
            this.startReading = startReading;
        }

        void addRequest(OriginTopic topic, Consumer<Boolean> onResult) {
            requests.add(new Request(topic, onResult));
            requestCount++;
            if (timer == null) {
                scheduleRound();
            }
        }

        private void scheduleRound() {
            if (timer != null) {
                timer.cancel();
            }
            long nowNanos = scheduler.getNanoTime();
            timer = requests.isEmpty()
                    ? null
                    : scheduler.schedule(
                            Duration.ofNanos(Math.max(nowNanos, nextRoundNanos) - nowNanos), this::startRound);
        }

        private void startRound() {
            nextRoundNanos = scheduler.getNanoTime() + MAX_INTERVAL.toNanos();
            scheduleRound();
            startReading.accept(
                    requests.stream().map(request -> request.topic().name()).collect(Collectors.toSet()), new Round());
        }

        /** Answers the requests that precede it, unless another round has. */
        private final class Round {
            private final long precedingRequestCount = requestCount;
            private final long startNanos = scheduler.getNanoTime();

            void finish(Predicate<OriginTopic> isUnchanged) {
                while (requestCount - requests.size() < precedingRequestCount) {
                    Request request = requests.remove();
                    request.onResult().accept(isUnchanged.test(request.topic()));
                }
                long intervalNanos = INTERVAL_FACTOR * (scheduler.getNanoTime() - startNanos);
                nextRoundNanos =
                        startNanos + Math.max(MIN_INTERVAL.toNanos(), Math.min(MAX_INTERVAL.toNanos(), intervalNanos));
                scheduleRound();
            }

            void fail(KafkaException failure) {
                if (!(failure instanceof RetriableException)) {
                    finish(topic -> false);
                }
            }
        }
    }
}
