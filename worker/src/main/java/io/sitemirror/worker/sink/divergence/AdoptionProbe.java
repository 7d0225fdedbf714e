package io.sitemirror.worker.sink.divergence;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.config.MigrationConfig.AdoptionChoice;
import io.sitemirror.worker.feed.OriginRecord;
import io.sitemirror.worker.feed.PackedRecords;
import io.sitemirror.worker.feed.RecordBlock;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.sink.divergence.AdoptedRecordSearch.Result;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.topic.AdoptedPrefix;
import io.sitemirror.worker.topic.PrefixAuditor;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.common.IsolationLevel;
import org.jspecify.annotations.Nullable;

/**
 * Finds whether the progress of an adopted prefix belongs to the current origin topic. MirrorMaker 2 stores no topic ID, so
 * the origin's records are the only evidence. The result is empty to resume at the progress, or the origin's start.
 *
 * <pre>
 * The origin's last record below the progress    Result
 * does not exist                                 resume, which skips nothing
 * is absent from the prefix                      start again, because the prefix holds other records
 * is the last adopted one, as after a clean stop resume, unless the prefix never had the origin's first record
 * has adopted successors, as after a kill        resume, if the prefix has the origin's first record too
 * </pre>
 *
 * Every other case fits both the same topic and a recreated one, so the operator decides. That also applies if a
 * {@link PrefixComparison} or a {@link PrefixAuditor} then finds no proof that the prefix is complete.
 */
public final class AdoptionProbe implements Cancellable {
    /** The last offsets may hold markers, aborted records or compaction gaps. */
    private static final long WINDOW_OFFSET_COUNT = 100;

    private static final String PROBLEM_KIND = "adoption_ambiguous";
    private static final String AUDIT_PROBLEM_KIND = "adoption_deferred";
    private static final Duration CHOICE_POLL_INTERVAL = Duration.ofSeconds(1);

    /**
     * What the configuration says about the copy.
     *
     * @param startsAtEarliest whether the copy must have the origin's first records
     */
    public record Settings(boolean startsAtEarliest, AdoptionChoice choice) {}

    private final SearchScope scope;
    private final AdoptedPrefix prefix;
    private final PrefixAuditor auditor;
    private final Supplier<Settings> settings;
    private final ProblemRegistry problems;
    private final Consumer<Optional<OriginPosition>> onResult;
    private Cancellable operation;

    public AdoptionProbe(
            SearchScope scope,
            AdoptedPrefix prefix,
            PrefixAuditor auditor,
            Supplier<Settings> settings,
            ProblemRegistry problems,
            Consumer<Optional<OriginPosition>> onResult) {
        this.scope = scope;
        this.prefix = prefix;
        this.auditor = auditor;
        this.settings = settings;
        this.problems = problems;
        this.onResult = onResult;
        operation = new LastRecordProbe(prefix.originEnd().offset());
    }

    @Override
    public void cancel() {
        operation.cancel();
    }

    private void onLastRecordSearched(Result result) {
        switch (result) {
            case ABSENT -> reportResult(true);
            case UNKNOWN -> waitForChoice("Retention or compaction has removed its last copied record");
            case FOLLOWED -> operation = new FirstRecordProbe(false);
            case LAST -> {
                if (settings.get().startsAtEarliest()) {
                    operation = new FirstRecordProbe(true);
                } else {
                    reportResult(false);
                }
            }
        }
    }

    private void comparePrefix() {
        if (!settings.get().startsAtEarliest() || settings.get().choice() == AdoptionChoice.RESUME) {
            reportResult(false);
            return;
        }
        operation = new PrefixComparison(scope, prefix, this::onPrefixCompared, this::auditPrefix);
    }

    /** An audit reads the whole partition at both sites, so the operator's choice ends it. */
    private void auditPrefix() {
        CompletableFuture<Optional<String>> audit =
                auditor.findDoubt(scope.origin(), scope.copy().topicPartition(), prefix);
        String subject = scope.copy().topicPartition().toString();
        problems.report(
                AUDIT_PROBLEM_KIND,
                subject,
                "The adopted records are being compared with their origin. Nothing is copied until then.",
                "Wait, or add " + scope.copy().topic() + " to migration.resume to skip the comparison.");
        Cancellable poll = scope.scheduler().scheduleRepeatedly(CHOICE_POLL_INTERVAL, () -> {
            if (!applyChoice() && audit.isDone()) {
                cancel();
                onPrefixCompared(audit.join().orElse(null));
            }
        });
        operation = () -> {
            poll.cancel();
            audit.cancel(false);
            problems.clear(AUDIT_PROBLEM_KIND, subject);
        };
    }

    private void onPrefixCompared(@Nullable String doubt) {
        if (doubt == null) {
            reportResult(false);
        } else {
            waitForChoice(
                    doubt + ", so the copy may lack records that its origin retains. Nothing is copied.",
                    "If `sitemirror verify` names no record of " + scope.copy().topic()
                            + " that you need, add it to migration.resume. Otherwise add it to migration.recopy.");
        }
    }

    private void waitForChoice(String evidence) {
        waitForChoice(
                evidence + ", so MirrorMaker 2's progress, offset "
                        + prefix.originEnd().offset() + ", may belong to a former topic. Nothing is copied.",
                "If the origin was recreated after MirrorMaker 2 had begun, add "
                        + scope.copy().topic() + " to migration.recopy. Otherwise add it to migration.resume.");
    }

    private void waitForChoice(String cause, String fix) {
        String subject = scope.copy().topicPartition().toString();
        Cancellable poll = scope.scheduler().scheduleRepeatedly(CHOICE_POLL_INTERVAL, this::applyChoice);
        operation = () -> {
            poll.cancel();
            problems.clear(PROBLEM_KIND, subject);
        };
        if (!applyChoice()) {
            problems.report(PROBLEM_KIND, subject, cause, fix);
        }
    }

    /** Returns whether the configuration has a choice. */
    private boolean applyChoice() {
        AdoptionChoice choice = settings.get().choice();
        if (choice != AdoptionChoice.WAIT) {
            cancel();
            reportResult(choice == AdoptionChoice.RECOPY);
        }
        return choice != AdoptionChoice.WAIT;
    }

    private void reportResult(boolean startsAgain) {
        onResult.accept(startsAgain ? Optional.of(prefix.getOriginStart()) : Optional.empty());
    }

    /** Looks for the origin's first record, which the prefix lacks if the adopted records were loaded into a new origin after earlier ones. */
    private final class FirstRecordProbe extends OriginProbe {
        private final boolean stoppedCleanly;

        FirstRecordProbe(boolean stoppedCleanly) {
            super(scope, prefix.getOriginStart(), onResult);
            this.stoppedCleanly = stoppedCleanly;
        }

        @Override
        public void onBlock(RecordBlock block) {
            if (block.records().size() == 0) {
                skipBlock(block);
                return;
            }
            OriginRecord firstRecord = block.records().get(0);
            cancel();
            operation = scope.reader()
                    .listOffsetByTopicId(
                            scope.copy(),
                            Math.max(0, firstRecord.timestamp()),
                            IsolationLevel.READ_UNCOMMITTED,
                            offset -> searchFrom(offset, firstRecord),
                            scope.onError());
        }

        /** The offsets up to the record's timestamp usually suffice, whichever topic has deleted more. */
        private void searchFrom(long timestampOffset, OriginRecord firstRecord) {
            long endOffset = Math.min(Math.max(0, timestampOffset) + WINDOW_OFFSET_COUNT, prefix.copyEndOffset());
            searchRecord(firstRecord, endOffset, result -> {
                if (isSufficient(result)) {
                    comparePrefix();
                } else {
                    searchRecord(firstRecord, prefix.copyEndOffset(), this::onPrefixSearched);
                }
            });
        }

        @Override
        public void onRecordsLost(long firstLostOffset, OriginPosition nextPosition) {
            // The stream continues at the first retained record.
        }

        private void onPrefixSearched(Result result) {
            if (isSufficient(result)) {
                comparePrefix();
            } else {
                waitForChoice("The adopted records do not include the origin's first record");
            }
        }

        private boolean isSufficient(Result result) {
            return result == Result.LAST || result == Result.FOLLOWED || (result == Result.UNKNOWN && stoppedCleanly);
        }

        private void searchRecord(OriginRecord record, long copyEndOffset, Consumer<Result> onSearched) {
            operation = new AdoptedRecordSearch(scope, prefix, copyEndOffset, record, true, onSearched);
        }
    }

    /** Reads the origin's last offsets below {@code endOffset}. */
    private final class LastRecordProbe extends OriginProbe {
        private final long endOffset;
        private @Nullable OriginRecord lastRecord;

        LastRecordProbe(long endOffset) {
            super(
                    scope,
                    new OriginPosition(
                            prefix.originEnd().topicId(),
                            OriginPosition.UNKNOWN_EPOCH,
                            Math.max(0, endOffset - WINDOW_OFFSET_COUNT)),
                    onResult);
            this.endOffset = endOffset;
        }

        @Override
        public void onBlock(RecordBlock block) {
            PackedRecords records = block.records();
            for (int index = 0; index < records.size() && records.getOffset(index) < endOffset; index++) {
                lastRecord = records.get(index);
            }
            if (block.nextPosition().offset() >= endOffset) {
                onLogEnd();
            } else {
                skipBlock(block);
            }
        }

        @Override
        public void onRecordsLost(long firstLostOffset, OriginPosition nextPosition) {
            // The stream continues at the first retained record.
        }

        /** The origin's log ends before this window. */
        @Override
        public void onDivergence(long previousOffset, OriginPosition divergence) {
            cancel();
            operation = new LastRecordProbe(Math.min(endOffset, divergence.offset()));
        }

        @Override
        void onLogEnd() {
            if (lastRecord == null) {
                finishProbe(Optional.empty());
            } else {
                cancel();
                operation = new AdoptedRecordSearch(
                        scope,
                        prefix,
                        prefix.copyEndOffset(),
                        lastRecord,
                        false,
                        AdoptionProbe.this::onLastRecordSearched);
            }
        }
    }
}
