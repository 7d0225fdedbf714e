package io.sitemirror.worker.testing;

import io.sitemirror.worker.kafka.TransactionClient;
import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.kafka.produce.BrokerTimeouts;
import io.sitemirror.worker.kafka.produce.ProduceClient;
import io.sitemirror.worker.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.DisconnectException;

/**
 * A Kafka cluster in virtual time. Requests and responses have independent random delays, so they are reordered, and a
 * request still arrives after its sender was killed. {@link SimulatedLog} injects the faults of one partition.
 */
public final class SimulatedCluster {
    /** The time after which a client gives up on a lost or delayed request. */
    public static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(1);

    private final Map<TopicPartition, SimulatedLog> logs = new LinkedHashMap<>();
    private final SimulatedTransactionCoordinator coordinator = new SimulatedTransactionCoordinator(this);
    private final SimulatedBrokers brokers = new SimulatedBrokers(this);
    private final ManualScheduler simulation;
    private final Random random;
    private int idGeneratorCount;
    private Duration producerExpiration = Duration.ofDays(1);
    private Duration reportedIdExpiration = Duration.ofDays(7);
    private Duration maxBatchDelay = Duration.ofMinutes(11);
    private Duration replicationDelay = Duration.ZERO;
    private double faultProbability;
    private boolean leaderEpochsFrozen;
    private Executor nextProduceSender = Runnable::run;

    public SimulatedCluster(ManualScheduler simulation, Random random) {
        this.simulation = simulation;
        this.random = random;
    }

    /** Creates {@code topic}, replacing one of the same name, and returns its ID. */
    public Uuid createTopic(String topic, int partitionCount) {
        deleteTopic(topic);
        Uuid topicId = new Uuid(random.nextLong(), random.nextLong());
        logs.put(new TopicPartition(topic, 0), new SimulatedLog(simulation, topicId));
        increasePartitionCount(topic, partitionCount);
        return topicId;
    }

    public void increasePartitionCount(String topic, int partitionCount) {
        Uuid topicId = getLog(new TopicPartition(topic, 0)).getTopicId();
        for (int index = 1; index < partitionCount; index++) {
            logs.putIfAbsent(new TopicPartition(topic, index), new SimulatedLog(simulation, topicId));
        }
    }

    public void deleteTopic(String topic) {
        for (int index = 0; logs.containsKey(new TopicPartition(topic, index)); index++) {
            logs.remove(new TopicPartition(topic, index)).setHealth(SimulatedLog.Health.LEADERLESS);
        }
    }

    /** Returns the log of {@code partition}, or null if there is none. */
    public SimulatedLog getLog(TopicPartition partition) {
        return logs.get(partition);
    }

    public List<TopicPartition> getPartitions() {
        return List.copyOf(logs.keySet());
    }

    public SimulatedBrokers getBrokers() {
        return brokers;
    }

    public SimulatedTransactionCoordinator getCoordinator() {
        return coordinator;
    }

    /** Sets the probability that a request is lost, or arrives after its timeout, or that its response is lost. */
    public void setFaultProbability(double probability) {
        faultProbability = probability;
    }

    /** Makes produce clients keep the leader epochs that they last saw, as stale metadata does. */
    public void freezeLeaderEpochs() {
        leaderEpochsFrozen = true;
    }

    /** Holds back the next produce request without a timeout, and returns the task that sends it. */
    public Runnable delayNextProduceRequest() {
        Queue<Runnable> requests = new ArrayDeque<>();
        nextProduceSender = requests::add;
        return () -> requests.remove().run();
    }

    public void submitProduceRequest(Runnable sendRequest) {
        Executor sender = nextProduceSender;
        nextProduceSender = Runnable::run;
        sender.execute(sendRequest);
    }

    boolean areLeaderEpochsFrozen() {
        return leaderEpochsFrozen;
    }

    public Duration getProducerExpiration() {
        return producerExpiration;
    }

    /** Sets the {@code transactional.id.expiration.ms} that clients read, or null if it is unreadable. */
    public void setReportedIdExpiration(Duration expiration) {
        reportedIdExpiration = expiration;
    }

    BrokerTimeouts getBrokerTimeouts() {
        return new BrokerTimeouts(producerExpiration, reportedIdExpiration, maxBatchDelay);
    }

    public void setMaxBatchDelay(Duration delay) {
        maxBatchDelay = delay;
    }

    public void setProducerExpiration(Duration expiration) {
        producerExpiration = expiration;
    }

    /** Runs the brokers' periodic removal of producers whose last batch has an expired timestamp. */
    public void expireProducers() {
        logs.values().forEach(log -> log.expireProducers(producerExpiration.toMillis()));
    }

    public ProduceClient createProduceClient(Scheduler process) {
        return new SimulatedProduceClient(this, process);
    }

    public TransactionClient createTransactionClient(Scheduler process) {
        return coordinator.createClient(process);
    }

    public LogReader createLogReader(Scheduler process) {
        return new SimulatedLogReader(this, process);
    }

    /**
     * Sends one request from {@code process}, which gets exactly one callback.
     *
     * @param handler runs at the broker; {@code onError} receives what it throws
     * @param onError receives a {@link DisconnectException} if the outcome is unknown
     */
    public <T> void sendRequest(
            Scheduler process, Supplier<T> handler, Consumer<T> onResult, Consumer<KafkaException> onError) {
        boolean timesOut = random.nextDouble() < faultProbability;
        Duration delay = drawDelay();
        if (timesOut) {
            process.schedule(REQUEST_TIMEOUT, () -> onError.accept(new DisconnectException("The request timed out.")));
            if (random.nextInt(3) == 0) {
                return;
            }
            if (random.nextBoolean()) {
                delay = REQUEST_TIMEOUT.plusMillis(random.nextInt(4_000));
            }
        }
        simulation.schedule(delay, () -> {
            Runnable response;
            try {
                T result = handler.get();
                response = () -> onResult.accept(result);
            } catch (KafkaException e) {
                response = () -> onError.accept(e);
            }
            if (!timesOut) {
                process.schedule(drawDelay(), response);
            }
        });
    }

    /**
     * As {@link #sendRequest}, for a write to {@code partition}. It waits for the failover of a follower, and fails
     * after that of the leader.
     */
    public <T> void sendWrite(
            Scheduler process,
            TopicPartition partition,
            Supplier<T> handler,
            Consumer<T> onResult,
            Consumer<KafkaException> onError) {
        boolean leaderFailed = brokers.isReadStalled(partition);
        brokers.runWhenWritable(partition, () -> {
            if (leaderFailed) {
                process.execute(
                        () -> onError.accept(new DisconnectException("The leader of " + partition + " failed.")));
            } else {
                sendRequest(process, handler, onResult, onError);
            }
        });
    }

    /** As {@link #sendRequest}, for a read of {@code partition}. It waits for the failover of the leader. */
    public <T> void sendRead(
            Scheduler process,
            TopicPartition partition,
            Supplier<T> handler,
            Consumer<T> onResult,
            Consumer<KafkaException> onError) {
        brokers.runWhenReadable(partition, () -> sendRequest(process, handler, onResult, onError));
    }

    /** Sets how long a write to a coordinator or in a transaction waits for its replicas. */
    public void setReplicationDelay(Duration delay) {
        replicationDelay = delay;
    }

    /** Returns a callback that passes a write's result to {@code onResult} after the replication delay of {@code partition}. */
    public <T> Consumer<T> delayByReplication(Scheduler process, TopicPartition partition, Consumer<T> onResult) {
        Duration delay = getReplicationDelay(partition);
        return delay.isZero() ? onResult : result -> process.schedule(delay, () -> onResult.accept(result));
    }

    private Duration getReplicationDelay(TopicPartition partition) {
        return replicationDelay.plus(brokers.getWriteDelay(partition));
    }

    /** Runs {@code task} at a broker after one network delay. */
    void runAtBroker(Runnable task) {
        simulation.schedule(drawDelay(), task);
    }

    /** Runs {@code appendMarker} after one network delay, and the replication of the decision and of the marker. */
    void scheduleMarker(String transactionalId, TopicPartition partition, Runnable appendMarker) {
        TopicPartition transactionPartition = SimulatedBrokers.getTransactionPartition(transactionalId);
        simulation.schedule(
                drawDelay().plus(getReplicationDelay(transactionPartition)).plus(getReplicationDelay(partition)),
                () -> brokers.runWhenWritable(
                        transactionPartition, () -> brokers.runWhenWritable(partition, appendMarker)));
    }

    Random getRandom() {
        return random;
    }

    Scheduler getSimulation() {
        return simulation;
    }

    private Duration drawDelay() {
        return Duration.ofNanos(100_000 + random.nextInt(3_000_000));
    }

    /** Returns a reproducible source of IDs, which does not change the cluster's delays. */
    public Random createIdGenerator() {
        return new Random(31 * simulation.getElapsedNanos() + idGeneratorCount++);
    }
}
