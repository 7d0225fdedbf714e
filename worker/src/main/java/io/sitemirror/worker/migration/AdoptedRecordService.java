package io.sitemirror.worker.migration;

import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.coordination.Membership;
import io.sitemirror.worker.coordination.SiteAssignment;
import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.kafka.fetch.BrokerRangeReader;
import io.sitemirror.worker.kafka.fetch.RangeReader;
import io.sitemirror.worker.link.Requests;
import io.sitemirror.worker.link.Service;
import io.sitemirror.worker.link.Transport;
import io.sitemirror.worker.proto.AdoptedRecordsRequest;
import io.sitemirror.worker.proto.AdoptedRecordsResponse;
import io.sitemirror.worker.runtime.DaemonThreads;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.topic.AppliedSettings;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import io.sitemirror.worker.topic.TopicNames;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.InterruptException;

/** Serves {@link Service#ADOPTED_RECORDS} to the sites that may also read a copy's other records. */
public final class AdoptedRecordService implements AutoCloseable {
    static final int VERSION = 1;

    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final int MAX_QUEUED_REQUESTS = 16;

    private final ThreadPoolExecutor readerThreads = new ThreadPoolExecutor(
            PeerRecordAdopter.THREAD_COUNT,
            PeerRecordAdopter.THREAD_COUNT,
            10,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MAX_QUEUED_REQUESTS),
            task -> DaemonThreads.createThread("adopted-records", task));
    private final ObservableValue<MirrorConfig> config;
    private final ObservableValue<TopicCatalog> catalog;
    private final KafkaClients clients;

    public AdoptedRecordService(
            ObservableValue<MirrorConfig> config, ObservableValue<TopicCatalog> catalog, KafkaClients clients) {
        this.config = config;
        this.catalog = catalog;
        this.clients = clients;
        readerThreads.allowCoreThreadTimeOut(true);
    }

    /** Returns the client that asks the leaders of other sites. */
    public static PeerRecordAdopter.PeerClient createClient(Transport transport, Membership membership) {
        return (peer, request) -> {
            SiteAssignment assignment = membership.getAssignments().get().get(peer);
            if (assignment == null) {
                throw new IOException("The workers of site " + peer + " are unknown");
            }
            try {
                return AdoptedRecordsResponse.parseFrom(Requests.send(
                                transport,
                                peer,
                                assignment.leader().address(),
                                Service.ADOPTED_RECORDS,
                                request.toByteArray(),
                                TIMEOUT)
                        .get());
            } catch (ExecutionException e) {
                throw new IOException("Site " + peer + " does not answer: " + e.getCause(), e);
            } catch (InterruptedException e) {
                throw new InterruptException(e);
            }
        };
    }

    public void serve(Transport transport, Executor executor) {
        Requests.serve(transport, Service.ADOPTED_RECORDS, executor, (peerSite, bytes) -> {
            AdoptedRecordsRequest request = AdoptedRecordsRequest.parseFrom(bytes);
            try {
                return CompletableFuture.supplyAsync(
                        () -> answerRequest(peerSite, request).toByteArray(), readerThreads);
            } catch (RejectedExecutionException e) {
                throw new IOException("Too many requests for adopted records", e);
            }
        });
    }

    /** Blocks while it reads the copy. */
    public AdoptedRecordsResponse answerRequest(String peerSite, AdoptedRecordsRequest request) {
        if (request.getVersion() != VERSION) {
            return createFailure("Expected version " + VERSION + ", found " + request.getVersion());
        }
        MirrorConfig current = config.get();
        RemoteTopic copy = catalog.get().remoteTopics().get(request.getCopyName());
        if (copy == null
                || copy.aclsMissing()
                || copy.origin().site().equals(peerSite)
                || !TopicNames.isServedTo(current, peerSite, copy.origin())
                || !new AppliedSettings(request.getRestrictionTimeMs(), false)
                        .admitsRecords(
                                copy.origin(),
                                current.replication().isAclExempt(copy.origin().name()))) {
            return createFailure("It does not offer " + request.getCopyName() + " to site " + peerSite);
        }
        try (RangeReader reader = new BrokerRangeReader(clients, IsolationLevel.READ_COMMITTED)) {
            return AdoptedRecordPages.readPage(request, copy, reader);
        } catch (KafkaException e) {
            return createFailure(e.toString());
        }
    }

    @Override
    public void close() {
        readerThreads.shutdownNow();
    }

    private static AdoptedRecordsResponse createFailure(String error) {
        return AdoptedRecordsResponse.newBuilder().setError(error).build();
    }
}
