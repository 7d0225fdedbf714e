package io.sitemirror.worker.sink;

import static java.util.Objects.requireNonNull;

import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.coordination.Membership;
import io.sitemirror.worker.feed.LinkFeed;
import io.sitemirror.worker.kafka.BrokerTransactionClient;
import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.kafka.KafkaEventLoop;
import io.sitemirror.worker.kafka.fetch.BrokerLogReader;
import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.kafka.produce.BrokerProduceClient;
import io.sitemirror.worker.link.Transport;
import io.sitemirror.worker.offsetsync.SyncRecorder;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.runtime.Scheduler;
import io.sitemirror.worker.source.CopyStates;
import io.sitemirror.worker.status.FlowStatus;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.status.TopicStatus;
import io.sitemirror.worker.topic.CopyRequirements;
import io.sitemirror.worker.topic.PrefixAuditor;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A worker's sink: one thread that copies the shards assigned to the worker, from all origins. Thread-safe. */
public final class Sink implements AutoCloseable {
    /** Cursors exist only while a partition is being fenced or verified, so frequent fetches cost little. */
    private static final Duration FETCH_INTERVAL = Duration.ofMillis(10);

    private final KafkaEventLoop eventLoop;
    private final CopyStates copies;
    private volatile @Nullable SinkTask task;
    private @Nullable LinkFeed feed;
    private Cancellable catalogSubscription = () -> {};

    private Sink(KafkaEventLoop eventLoop) {
        this.eventLoop = eventLoop;
        copies = new CopyStates(eventLoop);
    }

    /** Starts the sink without blocking. {@code createRecorder} runs on the sink's thread. */
    public static Sink start(
            String site,
            ObservableValue<MirrorConfig> config,
            KafkaClients clients,
            Transport transport,
            Membership membership,
            ObservableValue<TopicCatalog> catalog,
            CopyRequirements requirements,
            PrefixAuditor prefixAuditor,
            BiFunction<Scheduler, LogReader, SyncRecorder> createRecorder,
            ProblemRegistry problems) {
        KafkaEventLoop eventLoop = clients.startShardEventLoop("sink");
        Sink sink = new Sink(eventLoop);
        eventLoop.execute(() -> {
            LogReader reader = new BrokerLogReader(eventLoop, FETCH_INTERVAL);
            LinkFeed feed = LinkFeed.start(site, eventLoop, transport, membership.getAssignments(), problems);
            SinkContext context = new SinkContext(
                    eventLoop,
                    new BrokerProduceClient(eventLoop),
                    new BrokerTransactionClient(eventLoop),
                    reader,
                    feed,
                    feed.createPeerFeed(config::get),
                    sink.copies,
                    createRecorder.apply(eventLoop, reader),
                    requirements,
                    prefixAuditor,
                    membership,
                    problems);
            sink.feed = feed;
            sink.catalogSubscription =
                    catalog.subscribe(eventLoop, current -> feed.setAppliedSettings(current::getAppliedSettings));
            sink.task = new SinkTask(site, context, config, catalog);
        });
        return sink;
    }

    /** Returns this worker's share of each flow into the site, at most half a second old. */
    public List<FlowStatus> getStatus() {
        SinkTask startedTask = task;
        return startedTask == null ? List.of() : startedTask.getStatus();
    }

    /** Returns this worker's share of each copy. */
    public CompletableFuture<List<TopicStatus>> describeTopics() {
        return CompletableFuture.supplyAsync(() -> requireNonNull(task).describeTopics(), eventLoop);
    }

    /** Returns the states of the copies that this worker writes, from which it serves them to other sites. */
    public CopyStates getCopyStates() {
        return copies;
    }

    /** Lets a starting worker import positions before a backlog competes for its CPUs and the brokers. */
    public void deferCopyingWhile(BooleanSupplier isImportPending) {
        eventLoop.execute(() -> requireNonNull(task).deferCopyingWhile(isImportPending));
    }

    /** Treats a copy as paused for as long as it satisfies {@code isHeld}. */
    public void holdCopiesWhile(Predicate<RemoteTopic> isHeld) {
        eventLoop.execute(() -> requireNonNull(task).holdCopiesWhile(isHeld));
    }

    /** See {@link LinkFeed#throttleBacklogWhile}. */
    public void throttleBacklogWhile(BooleanSupplier positionsBehind) {
        eventLoop.execute(() -> requireNonNull(feed).throttleBacklogWhile(positionsBehind));
    }

    /** Stops at once. The next owner's fence resolves the batches that are in flight. */
    @Override
    public void close() {
        eventLoop.execute(() -> {
            catalogSubscription.cancel();
            requireNonNull(task).close();
            requireNonNull(feed).close();
        });
        eventLoop.close();
    }
}
