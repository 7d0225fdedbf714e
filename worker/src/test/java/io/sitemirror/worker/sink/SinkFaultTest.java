package io.sitemirror.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.kafka.fetch.LogCursor;
import io.sitemirror.worker.kafka.fetch.LogListener;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.kafka.produce.AppendListener;
import io.sitemirror.worker.kafka.produce.PartitionAppender;
import io.sitemirror.worker.kafka.produce.ProduceClient;
import io.sitemirror.worker.sink.status.PartitionProblems;
import io.sitemirror.worker.testing.FaultyBatchReader;
import io.sitemirror.worker.testing.ForwardingLogReader;
import io.sitemirror.worker.topic.CopyRequirements;
import java.lang.reflect.Proxy;
import java.util.function.UnaryOperator;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An unexpected exception at the target stops only the partition that caused it. */
class SinkFaultTest extends SinkScenario {
    private boolean faulty;

    @BeforeEach
    void allowFaults() {
        fixture.simulation.allowPartitionFaults();
    }

    @Test
    void exceptionInOnePartitionDoesNotEndTheWorker() {
        fixture.readerDecorator = reader -> new ForwardingLogReader(reader) {
            @Override
            public LogCursor openCursor(
                    TopicIdPartition partition, LogPosition position, IsolationLevel isolation, LogListener listener) {
                throwIfFaulty(partition);
                return super.openCursor(partition, position, isolation, listener);
            }
        };
        fixture.startOwner();

        assertFaultStopsOnlyPartitionZero();
    }

    @Test
    void copiedRecordThatATakeoverCannotDecodeIsNotCopiedAgain() {
        SinkFixture.Worker owner = fixture.startOwner();
        copyRecords(2);
        owner.process().kill();
        fixture.syncs.discardProgress();
        fixture.readerDecorator = reader -> new FaultyBatchReader(reader, this::isFaulty);
        fixture.startOwner();

        assertFaultStopsOnlyPartitionZero();
    }

    /** The batch is sent before the exception, so the retry must find it in the log. */
    @Test
    void exceptionAfterAnAppendDuplicatesNothing() {
        decorateContext(this::injectAppendFault, UnaryOperator.identity());
        fixture.startOwner();
        copyRecords(2);

        faulty = true;
        copyRecords(2);
        faulty = false;
        copyRecords(2);

        assertThat(fixture.problems.getProblems()).isEmpty();
    }

    @Test
    void exceptionAfterAnUnknownOutcomeDoesNotEndTheWorker() {
        decorateContext(
                this::injectUnknownOutcome,
                requirements -> interceptResults(CopyRequirements.class, requirements, "requireBatchSize", unused -> {
                    throw new IllegalStateException(FaultyBatchReader.MESSAGE);
                }));
        fixture.startOwner();
        copyRecords(1);

        faulty = true;
        copyRecords(1);

        assertThat(faulty).isFalse();
    }

    private void decorateContext(
            UnaryOperator<Object> appenderDecorator, UnaryOperator<CopyRequirements> requirementsDecorator) {
        fixture.contextDecorator = context -> new SinkContext(
                context.scheduler(),
                interceptResults(ProduceClient.class, context.producer(), "createAppender", appenderDecorator),
                context.transactions(),
                context.reader(),
                context.feed(),
                context.peers(),
                context.copies(),
                context.syncs(),
                requirementsDecorator.apply(context.requirements()),
                context.prefixAuditor(),
                context.membership(),
                context.problems());
    }

    /** The next append fails with an error that the writer passes to {@link CopyRequirements}. */
    private Object injectUnknownOutcome(Object appender) {
        return Proxy.newProxyInstance(
                PartitionAppender.class.getClassLoader(),
                new Class<?>[] {PartitionAppender.class},
                (proxy, method, arguments) -> {
                    if (!faulty || !method.getName().equals("append")) {
                        return method.invoke(appender, arguments);
                    }
                    faulty = false;
                    AppendListener listener = (AppendListener) arguments[arguments.length - 1];
                    fixture.simulation.execute(() -> listener.onOutcomeUnknown(new RecordTooLargeException()));
                    return null;
                });
    }

    private Object injectAppendFault(Object result) {
        PartitionAppender appender = (PartitionAppender) result;
        return interceptResults(PartitionAppender.class, appender, "append", unused -> {
            throwIfFaulty(appender.getPartition());
            return null;
        });
    }

    private static <T> T interceptResults(
            Class<T> type, T delegate, String methodName, UnaryOperator<Object> interceptor) {
        return type.cast(
                Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, (proxy, method, arguments) -> {
                    Object result = method.invoke(delegate, arguments);
                    return method.getName().equals(methodName) ? interceptor.apply(result) : result;
                }));
    }

    private void assertFaultStopsOnlyPartitionZero() {
        faulty = true;
        fixture.appendToAllPartitions(2);
        fixture.advanceMillis(60_000);

        fixture.assertCopyComplete(1);
        assertOnlyProblem(PartitionProblems.BLOCKED, FaultyBatchReader.MESSAGE);
        assertThat(fixture.getLog(0).getEndOffset())
                .as("records and the retries' markers")
                .isLessThan(30);

        faulty = false;
        fixture.advanceMillis(35_000);

        fixture.assertCopiesComplete();
        assertThat(fixture.problems.getProblems()).isEmpty();
    }

    private boolean isFaulty(TopicIdPartition partition) {
        return faulty && partition.partition() == 0;
    }

    private void throwIfFaulty(TopicIdPartition partition) {
        if (isFaulty(partition)) {
            throw new IllegalStateException(FaultyBatchReader.MESSAGE);
        }
    }
}
