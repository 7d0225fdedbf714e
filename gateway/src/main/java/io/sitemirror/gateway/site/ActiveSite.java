package io.sitemirror.gateway.site;

import io.sitemirror.gateway.log.SearchingLookup;
import io.sitemirror.gateway.numbering.Namespace;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.route.SiteSlots;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Owns the gateway's own connections to the brokers and workers of the site that serves a route. */
public final class ActiveSite implements AutoCloseable {
    private final BrokerAccess brokers;
    private final List<TopicTail> tails;
    private final WorkerPositions positions;
    private final CompletableFuture<SiteContext> context;

    /** Starts to load the site's state. {@code config} must have the secrets of {@code site}. */
    public ActiveSite(MirrorConfig config, String site, SiteSlots slots) throws IOException {
        KafkaClients clients = new KafkaClients(config.getSite(site).kafkaProperties());
        Namespace namespace = new Namespace(slots, site);
        positions = new WorkerPositions(config, site, clients);
        StoredProvenances provenances = new StoredProvenances();
        tails = StoredProvenances.TOPICS.stream()
                .map(topic -> new TopicTail(clients, site, topic, provenances::applyRecord, () -> {}))
                .toList();
        brokers = new BrokerAccess(clients);
        MetadataPoller poller = new MetadataPoller(brokers, site);
        PartitionDirectory partitions = new PartitionDirectory(
                namespace,
                partition -> provenances.getProvenance(partition, namespace.isCopy(partition.topic())),
                poller::requestRefresh);
        context = CompletableFuture.allOf(poller.start(partitions), TopicTail.awaitLoaded(tails), positions.getLoaded())
                .thenApply(unused -> new SiteContext(namespace, partitions, new SearchingLookup(brokers), positions));
    }

    /** Completes when the site's state is loaded. */
    public CompletableFuture<SiteContext> getContext() {
        return context;
    }

    @Override
    public void close() {
        context.completeExceptionally(new IOException("The gateway has left this site"));
        tails.forEach(TopicTail::close);
        positions.close();
        brokers.close();
    }
}
