package io.sitemirror.worker.kafka.produce;

import static org.awaitility.Awaitility.await;

import io.sitemirror.worker.kafka.BrokerTransactionClient;
import io.sitemirror.worker.kafka.KafkaEventLoop;
import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.TransactionClient;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.header.Header;

/** Leaves a transaction in {@code PrepareCommit} on a real broker. */
public final class IncompleteTransactions {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private IncompleteTransactions() {}

    /** Gives {@code partition} a higher epoch first. The coordinator never retries the marker that it then rejects. */
    public static void commitWithRejectedMarker(
            KafkaEventLoop eventLoop, String transactionalId, TopicIdPartition partition) {
        TransactionClient transactions =
                callOn(eventLoop, result -> result.complete(new BrokerTransactionClient(eventLoop)));
        PartitionAppender appender = callOn(
                eventLoop, result -> result.complete(new BrokerProduceClient(eventLoop).createAppender(partition)));
        ProducerIdentity producer = callOn(
                eventLoop,
                result -> transactions.initProducer(
                        transactionalId, TIMEOUT, result::complete, result::completeExceptionally));
        ProduceBatch.Builder builder = new ProduceBatch.Builder(
                new ProducerIdentity(transactionalId, producer.producerId(), Short.MAX_VALUE), 0, "none", 100);
        builder.addRecord(System.currentTimeMillis(), null, null, new Header[0]);
        ProduceBatch batch = builder.build();
        await().atMost(TIMEOUT)
                .until(() -> IncompleteTransactions.<Object>callOn(
                                eventLoop,
                                result -> appender.append(batch, new CompletingListener(result, result::complete)))
                        instanceof Long);
        callOn(
                eventLoop,
                result -> transactions.addPartitions(
                        producer,
                        List.of(partition.topicPartition()),
                        rejections -> transactions.endTransaction(
                                producer, true, () -> result.complete(true), result::completeExceptionally),
                        result::completeExceptionally));
    }

    private static <T> T callOn(KafkaEventLoop eventLoop, Consumer<CompletableFuture<T>> operation) {
        CompletableFuture<T> result = new CompletableFuture<>();
        eventLoop.execute(() -> operation.accept(result));
        return result.orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS).join();
    }
}
