package io.sitemirror.worker.sink;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sitemirror.worker.kafka.TransactionClient;
import io.sitemirror.worker.testing.Seeds;
import java.lang.reflect.Proxy;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SinkSimulationTest {
    @Test
    void copiesEveryRecordOnceAndInOrderUnderFaults() {
        Seeds.runAll(seed -> new SinkSimulation(seed, fixture -> {}).runFaultsAndRecovery());
    }

    @Test
    void copiesEveryRecordOnceAndInOrderDespiteIncompleteTransactions() {
        Seeds.runAll(seed -> new SinkSimulation(seed, fixture -> {}).runWithDroppedMarkers());
    }

    @Test
    void formerOwnerDoesNotReportSuccessorWithNewProducerIdAsForeign() {
        new SinkSimulation(8957, fixture -> {}).runFaultsAndRecovery();
    }

    @Test
    void detectsDuplicatesIfMarkersFenceNoProducer() {
        AtomicLong nextSuffix = new AtomicLong();
        assertSimulationFails(transactionalId -> transactionalId + nextSuffix.incrementAndGet());
    }

    @Test
    void detectsDuplicatesIfBackfillIdsAreNotFenced() {
        AtomicLong nextSuffix = new AtomicLong();
        assertSimulationFails(id -> id.contains("backfill") ? id + nextSuffix.incrementAndGet() : id);
    }

    private static void assertSimulationFails(UnaryOperator<String> renameTransactionalId) {
        Consumer<SinkFixture> customizer = fixture -> fixture.contextDecorator = context -> new SinkContext(
                context.scheduler(),
                context.producer(),
                renameTransactionalIds(context.transactions(), renameTransactionalId),
                context.reader(),
                context.feed(),
                context.syncs(),
                context.requirements(),
                context.membership(),
                context.problems());

        assertThatThrownBy(() ->
                        LongStream.range(0, 1_000).forEach(seed -> new SinkSimulation(seed, customizer).runFaults()))
                .hasMessageContaining("is not a prefix of its origin");
    }

    private static TransactionClient renameTransactionalIds(TransactionClient client, UnaryOperator<String> rename) {
        return (TransactionClient) Proxy.newProxyInstance(
                TransactionClient.class.getClassLoader(),
                new Class<?>[] {TransactionClient.class},
                (proxy, method, arguments) -> {
                    if (arguments[0] instanceof String transactionalId) {
                        arguments[0] = rename.apply(transactionalId);
                    }
                    return method.invoke(client, arguments);
                });
    }
}
