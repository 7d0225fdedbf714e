package io.sitemirror.worker.coordination;

import java.time.Duration;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.errors.FencedInstanceIdException;
import org.apache.kafka.common.errors.RetriableException;

/** Reports the group failures that outlast a coordinator failover. */
final class GroupProblems {
    private static final String UNAVAILABLE = "worker_group_unavailable";
    private static final String DUPLICATE_ADDRESS = "duplicate_worker_address";
    private static final long REPORT_DELAY_NANOS = Duration.ofSeconds(10).toNanos();

    private final WorkerContext context;
    private final String subject;
    private boolean failing;
    private long firstFailureNanos;
    private long lastReplacementNanos;

    GroupProblems(WorkerContext context) {
        this.context = context;
        subject = context.self().address().toString();
    }

    void onFailure(KafkaException failure) {
        long nowNanos = context.scheduler().getNanoTime();
        if (!failing) {
            failing = true;
            firstFailureNanos = nowNanos;
        }
        if (failure instanceof FencedInstanceIdException) {
            lastReplacementNanos = nowNanos;
            context.problems()
                    .report(
                            DUPLICATE_ADDRESS,
                            subject,
                            "Another worker of site " + context.site()
                                    + " joined the group with the same advertised address.",
                            "Give each worker its own --advertise address.");
        } else if (failure instanceof AuthorizationException || nowNanos - firstFailureNanos > REPORT_DELAY_NANOS) {
            context.problems()
                    .report(
                            UNAVAILABLE,
                            subject,
                            "The worker cannot take part in group " + GroupMembership.GROUP_ID + " at site "
                                    + context.site() + ": "
                                    + (failure instanceof RetriableException
                                            ? "its coordinator is unavailable."
                                            : failure.getMessage()),
                            "Check the brokers and the worker's connection to them, and grant Read on the group.");
        }
    }

    void onStable() {
        failing = false;
        context.problems().clear(UNAVAILABLE, subject);
        if (context.scheduler().getNanoTime() - lastReplacementNanos > REPORT_DELAY_NANOS) {
            context.problems().clear(DUPLICATE_ADDRESS, subject);
        }
    }
}
