package io.sitemirror.worker.topic.reconcile;

import io.sitemirror.worker.status.ProblemRegistry;
import java.util.HashSet;
import java.util.Set;
import java.util.function.BiConsumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/** The problems of a reconciliation cycle. Those that a complete cycle does not report again are cleared. */
public final class CycleProblems {
    private record Key(String kind, String subject) {}

    private final Set<Key> reported = new HashSet<>();
    private final Set<Key> reportedInCycle = new HashSet<>();
    private final String site;
    private final ProblemRegistry registry;

    public CycleProblems(String site, ProblemRegistry registry) {
        this.site = site;
        this.registry = registry;
    }

    public void report(String kind, String subject, String cause, String fix) {
        reported.add(new Key(kind, subject));
        reportedInCycle.add(new Key(kind, subject));
        registry.report(kind, subject, cause, fix);
    }

    /** Reports a loss, which stays until an operator acknowledges it. */
    public void reportIncident(String kind, String subject, String cause, String fix) {
        registry.reportDataLoss(kind, subject, cause, fix);
    }

    /** Returns a handler for the failures of a request that needs {@code aclOperation} on a topic. */
    BiConsumer<String, KafkaException> createFailureHandler(String aclOperation) {
        return (topic, failure) -> {
            // The next listing shows whether the topic was deleted or the broker's metadata was stale.
            if (!(failure instanceof UnknownTopicOrPartitionException)) {
                report(
                        "topic_operation_failed",
                        topic,
                        aclOperation + " on the topic failed at site " + site + ": " + failure.getMessage(),
                        failure instanceof AuthorizationException
                                ? "Grant the workers " + aclOperation + " on the topic, or exclude it."
                                : "Remove the cause; the operation is retried.");
            }
        };
    }

    public void finishCycle() {
        reported.stream()
                .filter(key -> !reportedInCycle.contains(key))
                .forEach(key -> registry.clear(key.kind(), key.subject()));
        reported.retainAll(reportedInCycle);
        reportedInCycle.clear();
    }
}
