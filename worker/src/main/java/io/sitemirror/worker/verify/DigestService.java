package io.sitemirror.worker.verify;

import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.coordination.Membership;
import io.sitemirror.worker.coordination.SiteAssignment;
import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.kafka.fetch.BrokerRangeReader;
import io.sitemirror.worker.link.Requests;
import io.sitemirror.worker.link.Service;
import io.sitemirror.worker.link.Transport;
import io.sitemirror.worker.proto.DigestRange;
import io.sitemirror.worker.proto.DigestRequest;
import io.sitemirror.worker.proto.DigestResponse;
import io.sitemirror.worker.proto.DigestResult;
import io.sitemirror.worker.runtime.FaultHandler;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import io.sitemirror.worker.topic.admin.TopicAdmin;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.TopicConfig;

/**
 * Serves {@link Service#DIGESTS}. A command asks a worker of its own site, which forwards the request to the origin, so
 * that the traffic is inside the link's budget. A worker also forwards the requests for log starts of a site that cannot reach the origin.
 */
public final class DigestService implements AutoCloseable {
    public static final int VERSION = 1;
    public static final int MAX_RANGES_PER_REQUEST = 500;

    private static final Duration TIMEOUT = Duration.ofMinutes(5);
    private static final Duration POLICY_TIMEOUT = Duration.ofSeconds(30);
    private static final int MAX_QUEUED_REQUESTS = 16;

    /** Answers for the local copies. */
    @FunctionalInterface
    public interface CopyEnds {
        CompletableFuture<DigestResponse> describeCopyEnds(String peerSite, DigestRequest request);
    }

    private final ThreadPoolExecutor readerThread = new ThreadPoolExecutor(
            0,
            1,
            10,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MAX_QUEUED_REQUESTS),
            task -> new Thread(task, "digests"));
    private final String site;
    private final ObservableValue<MirrorConfig> config;
    private final KafkaClients clients;
    private final TopicAdmin admin;
    private final Transport transport;
    private final Membership membership;
    private final ObservableValue<TopicCatalog> catalog;
    private final CopyEnds copyEnds;

    public DigestService(
            String site,
            ObservableValue<MirrorConfig> config,
            KafkaClients clients,
            TopicAdmin admin,
            Transport transport,
            Membership membership,
            ObservableValue<TopicCatalog> catalog,
            CopyEnds copyEnds) {
        this.site = site;
        this.config = config;
        this.clients = clients;
        this.admin = admin;
        this.transport = transport;
        this.membership = membership;
        this.catalog = catalog;
        this.copyEnds = copyEnds;
    }

    /** Returns the origin as a command reaches it: through the worker of {@code site} at {@code address}. */
    public static CopyVerifier.Origin connectThrough(Transport transport, String site, HostPort address) {
        return connectThrough(transport, site, address, TIMEOUT);
    }

    /** Like the other {@code connectThrough}, with a {@code timeout} for each request. */
    public static CopyVerifier.Origin connectThrough(
            Transport transport, String site, HostPort address, Duration timeout) {
        return request -> {
            try {
                return DigestResponse.parseFrom(
                        Requests.send(transport, site, address, Service.DIGESTS, request.toByteArray(), timeout)
                                .join());
            } catch (CompletionException e) {
                throw new IOException("worker " + address + " failed: " + e.getCause(), e);
            }
        };
    }

    /** Returns the IDs of those {@code topics} that the brokers of {@code originSite} compact now. */
    public static CompletableFuture<Set<Uuid>> findCompactedTopics(
            Transport transport, Membership membership, String originSite, List<OriginTopic> topics) {
        SiteAssignment origin = membership.getAssignments().get().get(originSite);
        if (origin == null) {
            return CompletableFuture.completedFuture(Set.of());
        }
        DigestRequest.Builder request = DigestRequest.newBuilder()
                .setVersion(VERSION)
                .setOriginSite(originSite)
                .setCurrentPolicies(true);
        topics.forEach(topic -> request.addRangesBuilder().setTopic(topic.name()));
        return Requests.send(
                        transport,
                        originSite,
                        origin.leader().address(),
                        Service.DIGESTS,
                        request.build().toByteArray(),
                        POLICY_TIMEOUT)
                .thenApply(bytes -> parseCompactedTopics(bytes, topics));
    }

    private static Set<Uuid> parseCompactedTopics(byte[] response, List<OriginTopic> topics) {
        try {
            Set<String> topicIds = DigestResponse.parseFrom(response).getResultsList().stream()
                    .filter(DigestResult::getCompacted)
                    .map(DigestResult::getTopicId)
                    .collect(Collectors.toSet());
            return topics.stream()
                    .map(OriginTopic::topicId)
                    .filter(topicId -> topicIds.contains(topicId.toString()))
                    .collect(Collectors.toSet());
        } catch (IOException e) {
            throw new CompletionException(e);
        }
    }

    public void serve(Executor executor) {
        Requests.serve(
                transport,
                Service.DIGESTS,
                executor,
                (peerSite, bytes) -> FaultHandler.guardStage(
                                CompletableFuture.completedFuture(DigestRequest.parseFrom(bytes))
                                        .thenCompose(request -> handleRequest(peerSite, request)))
                        .exceptionally(failure -> DigestResponse.newBuilder()
                                .setError(String.valueOf(failure.getCause()))
                                .build()
                                .toByteArray()));
    }

    @Override
    public void close() {
        readerThread.shutdownNow();
    }

    /** A topic whose configs cannot be read counts as not compacted. */
    private DigestResponse describePolicies(DigestRequest request, Map<String, OriginTopic> topics) {
        Map<String, Map<String, String>> configs = admin.describeConfigs(
                request.getRangesList().stream()
                        .map(DigestRange::getTopic)
                        .filter(topics::containsKey)
                        .distinct()
                        .toList(),
                (name, failure) -> {});
        DigestResponse.Builder response = DigestResponse.newBuilder();
        for (DigestRange range : request.getRangesList()) {
            OriginTopic topic = topics.get(range.getTopic());
            String policy = configs.getOrDefault(range.getTopic(), Map.of())
                    .getOrDefault(TopicConfig.CLEANUP_POLICY_CONFIG, "");
            response.addResultsBuilder()
                    .setTopicId(topic == null ? "" : topic.topicId().toString())
                    .setCompacted(OriginTopic.isCompactionPolicy(policy));
        }
        return response.build();
    }

    private static CompletableFuture<byte[]> refuseRequest(String reason) {
        return CompletableFuture.failedFuture(new IOException(reason));
    }

    private boolean mayRelayRequest(String peerSite, DigestRequest request) {
        return membership.isSiteReachable(request.getOriginSite())
                && isLogStartRequest(config.get(), site, peerSite, request);
    }

    /** Returns whether {@code request} reads no record, and names only topics that both {@code relaySite} and {@code peerSite} copy. */
    static boolean isLogStartRequest(MirrorConfig config, String relaySite, String peerSite, DigestRequest request) {
        String origin = request.getOriginSite();
        return !origin.equals(peerSite)
                && request.getRangesList().stream()
                        .allMatch(range -> range.getEndOffset() == 0
                                && config.hasFlow(origin, peerSite, range.getTopic())
                                && config.hasFlow(origin, relaySite, range.getTopic()));
    }

    private CompletableFuture<byte[]> handleRequest(String peerSite, DigestRequest request) {
        if (request.getVersion() != VERSION || request.getRangesCount() > MAX_RANGES_PER_REQUEST) {
            return refuseRequest("Expected version %d with at most %d ranges, found version %d with %d"
                    .formatted(VERSION, MAX_RANGES_PER_REQUEST, request.getVersion(), request.getRangesCount()));
        }
        if (request.getCopyEnds()) {
            return copyEnds.describeCopyEnds(peerSite, request).thenApply(DigestResponse::toByteArray);
        }
        if (request.getOriginSite().equals(site)) {
            if (!catalog.get().loaded()) {
                return refuseRequest("Site " + site + " has not loaded its topics yet");
            }
            Map<String, OriginTopic> topics = new HashMap<>(catalog.get().exportedTopics());
            topics.keySet().removeIf(name -> !config.get().hasFlow(site, peerSite, name));
            if (request.getCurrentPolicies()) {
                return CompletableFuture.supplyAsync(
                        () -> describePolicies(request, topics).toByteArray(), readerThread);
            }
            return CompletableFuture.supplyAsync(
                    () -> OriginDigests.answerRequest(
                                    request, topics, isolation -> new BrokerRangeReader(clients, isolation))
                            .toByteArray(),
                    readerThread);
        }
        SiteAssignment origin = membership.getAssignments().get().get(request.getOriginSite());
        if (origin == null || !(peerSite.equals(site) || mayRelayRequest(peerSite, request))) {
            return refuseRequest("Site " + site + " has no route to site " + request.getOriginSite());
        }
        return Requests.send(
                transport, origin.site(), origin.leader().address(), Service.DIGESTS, request.toByteArray(), TIMEOUT);
    }
}
