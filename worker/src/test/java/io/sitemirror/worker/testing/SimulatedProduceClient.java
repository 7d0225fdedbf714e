package io.sitemirror.worker.testing;

import io.sitemirror.worker.kafka.produce.AppendListener;
import io.sitemirror.worker.kafka.produce.BrokerTimeouts;
import io.sitemirror.worker.kafka.produce.KnownLogEnd;
import io.sitemirror.worker.kafka.produce.PartitionAppender;
import io.sitemirror.worker.kafka.produce.ProduceBatch;
import io.sitemirror.worker.kafka.produce.ProduceClient;
import io.sitemirror.worker.runtime.Scheduler;
import java.util.Optional;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.errors.NotEnoughReplicasException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.UnknownTopicIdException;
import org.jspecify.annotations.Nullable;

/** Produces to a {@link SimulatedCluster} by topic ID. */
final class SimulatedProduceClient implements ProduceClient {
    private final SimulatedCluster cluster;
    private final Scheduler process;

    SimulatedProduceClient(SimulatedCluster cluster, Scheduler process) {
        this.cluster = cluster;
        this.process = process;
    }

    @Override
    public PartitionAppender createAppender(TopicIdPartition partition) {
        return new PartitionAppender() {
            private int cachedEpoch = -1;

            @Override
            public TopicIdPartition getPartition() {
                return partition;
            }

            @Override
            public int getLeaderId() {
                return cluster.getBrokers().getLeaderId(partition.topicPartition());
            }

            @Override
            public int[] getReplicaIds() {
                return new int[0];
            }

            @Override
            public int getLeaderEpoch() {
                if (!cluster.areLeaderEpochsFrozen()) {
                    cachedEpoch = findCurrentEpoch();
                }
                return cachedEpoch;
            }

            private int findCurrentEpoch() {
                return findLog().map(SimulatedLog::getLeaderEpoch).orElse(-1);
            }

            @Override
            public @Nullable KafkaException findWriteError() {
                return findLog().isEmpty()
                        ? createMissingTopicError()
                        : findLog().get().findWriteError();
            }

            @Override
            public void append(ProduceBatch batch, KnownLogEnd knownEnd, AppendListener listener) {
                long endOffset = findLog().map(SimulatedLog::getEndOffset).orElse(0L);
                if (!knownEnd.permitsAppend(endOffset, process.getNanoTime())) {
                    process.execute(() -> listener.onRejected(knownEnd.createError(endOffset)));
                    return;
                }
                int leaderEpoch = findCurrentEpoch();
                cluster.submitProduceRequest(() -> cluster.sendWrite(
                        process,
                        partition.topicPartition(),
                        () -> findLog()
                                .orElseThrow(this::createMissingTopicError)
                                .checkConnection(leaderEpoch)
                                .appendBatch(batch),
                        listener::onAppended,
                        error -> {
                            if (error instanceof RetriableException && !(error instanceof NotEnoughReplicasException)) {
                                listener.onOutcomeUnknown(error);
                            } else {
                                listener.onRejected(error);
                            }
                        }));
            }

            private Optional<SimulatedLog> findLog() {
                return Optional.ofNullable(cluster.getLog(partition.topicPartition()))
                        .filter(log -> log.getTopicId().equals(partition.topicId()));
            }

            private KafkaException createMissingTopicError() {
                return new UnknownTopicIdException("Partition " + partition + " does not exist.");
            }
        };
    }

    @Override
    public void refreshMetadata(Runnable callback) {
        cluster.runAtBroker(() -> process.execute(callback));
    }

    @Override
    public BrokerTimeouts getBrokerTimeouts() {
        return cluster.getBrokerTimeouts();
    }
}
