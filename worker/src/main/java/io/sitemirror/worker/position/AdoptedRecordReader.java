package io.sitemirror.worker.position;

import io.sitemirror.worker.kafka.TopicIds;
import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.offsetsync.log.RecordSearch;
import io.sitemirror.worker.proto.AdoptedRecord;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicIdPartition;

/** Describes or finds, at an origin, records that another site has adopted. */
final class AdoptedRecordReader {
    /** Each takes a fetch at both sites. */
    static final int MAX_QUERY_COUNT = 32;

    /** A partition without a leader must not delay the answers of the others. */
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private AdoptedRecordReader() {}

    /** Returns those of {@code queries} that could be answered in time. */
    static CompletableFuture<List<AdoptedRecord>> describeRecords(
            Scheduler scheduler, LogReader logs, List<AdoptedRecord> queries) {
        CompletableFuture<List<AdoptedRecord>> result = new CompletableFuture<>();
        List<AdoptedRecord> answers = new ArrayList<>();
        List<Cancellable> operations = new ArrayList<>();
        Runnable completeResult = () -> {
            operations.forEach(Cancellable::cancel);
            result.complete(List.copyOf(answers));
        };
        operations.add(scheduler.schedule(TIMEOUT, completeResult));
        Consumer<AdoptedRecord> onAnswer = answer -> {
            answers.add(answer);
            if (answers.size() == queries.size()) {
                completeResult.run();
            }
        };
        for (AdoptedRecord query : queries) {
            RecordSearch search = new RecordSearch(
                    scheduler,
                    logs,
                    new TopicIdPartition(
                            TopicIds.fromProto(query.getTopicId()), query.getPartition(), query.getTopic()));
            operations.add(search);
            if (query.hasCopyOffset()) {
                search.findOffset(
                        query,
                        Long.MAX_VALUE,
                        offset -> onAnswer.accept(
                                query.toBuilder().setOffset(offset).build()));
            } else {
                search.describeRecord(query, onAnswer);
            }
        }
        return result;
    }
}
