package io.sitemirror.worker.position.session;

import io.sitemirror.worker.kafka.TransactionClient;
import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.kafka.group.GroupWriter;
import io.sitemirror.worker.offsetsync.OffsetTranslator;
import io.sitemirror.worker.runtime.Scheduler;
import io.sitemirror.worker.status.ProblemRegistry;

/** The clock and the I/O that all shards of a worker share. Only {@code commitScheduler} may use {@code commitWriter}; all else belongs to {@code scheduler}. */
public record ShardContext(
        Scheduler scheduler,
        LogReader logs,
        TransactionClient transactions,
        GroupWriter writer,
        Scheduler commitScheduler,
        GroupWriter commitWriter,
        OffsetTranslator offsets,
        ProblemRegistry problems) {}
