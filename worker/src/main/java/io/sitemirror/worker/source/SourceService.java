package io.sitemirror.worker.source;

import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.kafka.KafkaEventLoop;
import io.sitemirror.worker.kafka.fetch.BrokerLogReader;
import io.sitemirror.worker.kafka.metadata.BrokerSettingsReader;
import io.sitemirror.worker.link.Transport;
import io.sitemirror.worker.offsetsync.OriginHistories;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.DaemonThreads;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.status.UnsentStatus;
import io.sitemirror.worker.topic.TopicCatalog;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Runs a {@link SourceServer} on its own thread and broker connections. */
public final class SourceService implements AutoCloseable {
    /** Trades copy lag for broker CPU and compression ratio. */
    private static final Duration FETCH_INTERVAL = Duration.ofMillis(10);

    private static final int MAX_COMPRESSION_THREAD_COUNT = 4;

    private final KafkaEventLoop eventLoop;
    private final ExecutorService compressionExecutor;
    private final SourceServer server;
    private final Cancellable catalogSubscription;
    private Set<String> servedTopics = Set.of();

    private SourceService(
            KafkaEventLoop eventLoop,
            ExecutorService compressionExecutor,
            SourceServer server,
            ObservableValue<TopicCatalog> catalog) {
        this.eventLoop = eventLoop;
        this.compressionExecutor = compressionExecutor;
        this.server = server;
        catalogSubscription = catalog.subscribe(eventLoop, this::removeObsoleteMetadata);
    }

    public static SourceService start(
            String site,
            ObservableValue<MirrorConfig> config,
            KafkaClients clients,
            Transport transport,
            ObservableValue<TopicCatalog> catalog,
            CopyStates copies,
            OriginHistories histories,
            ProblemRegistry problems,
            BooleanSupplier positionsBehind) {
        KafkaEventLoop eventLoop = clients.startShardEventLoop("source");
        int threadCount =
                Math.min(MAX_COMPRESSION_THREAD_COUNT, Runtime.getRuntime().availableProcessors());
        // Tasks are discarded only after close().
        ExecutorService compressionExecutor = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                task -> DaemonThreads.createThread("compression", task),
                new ThreadPoolExecutor.DiscardPolicy());
        SourceContext context = new SourceContext(
                site,
                eventLoop,
                compressionExecutor,
                new BrokerLogReader(eventLoop, FETCH_INTERVAL).backOffFromSlowBrokers(),
                new SettingsVerifier(eventLoop, new BrokerSettingsReader(eventLoop.getBrokerClient())),
                copies,
                config,
                catalog,
                histories,
                problems,
                positionsBehind);
        SourceServer server = SourceServer.start(context, transport);
        eventLoop.execute(() -> eventLoop.getBrokerClient().getOutageDetector().setListener(server::closeSessions));
        return new SourceService(eventLoop, compressionExecutor, server, catalog);
    }

    public List<UnsentStatus> getUnsent() {
        return server.getUnsent();
    }

    @Override
    public void close() {
        catalogSubscription.cancel();
        server.close();
        eventLoop.close();
        compressionExecutor.shutdown();
    }

    private void removeObsoleteMetadata(TopicCatalog catalog) {
        Set<String> topics = new HashSet<>(catalog.exportedTopics().keySet());
        topics.addAll(catalog.remoteTopics().keySet());
        for (String topic : servedTopics) {
            if (!topics.contains(topic)) {
                eventLoop.getBrokerClient().getMetadata().removeTopic(topic);
            }
        }
        servedTopics = topics;
    }
}
