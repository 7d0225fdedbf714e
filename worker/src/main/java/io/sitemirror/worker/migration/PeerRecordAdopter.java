package io.sitemirror.worker.migration;

import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.proto.AdoptedRecordsRequest;
import io.sitemirror.worker.proto.AdoptedRecordsResponse;
import io.sitemirror.worker.runtime.DaemonThreads;
import io.sitemirror.worker.runtime.FaultHandler;
import io.sitemirror.worker.topic.CopyRequirements;
import io.sitemirror.worker.topic.reconcile.PeerAdopter;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/** Runs an {@link AdoptedRecordTransfer} for each candidate in the background, and repeats it after a failure. */
public final class PeerRecordAdopter implements PeerAdopter, AutoCloseable {
    /** The number of topics that are transferred at once. */
    static final int THREAD_COUNT = 4;

    /** Several cycles of the reconciler. A former leader's transfer ends after this time. */
    private static final Duration LEASE_DURATION = Duration.ofSeconds(15);

    /** Sends one request, and waits for its response. */
    @FunctionalInterface
    public interface PeerClient {
        AdoptedRecordsResponse sendRequest(String peer, AdoptedRecordsRequest request) throws IOException;
    }

    private final ThreadPoolExecutor threads = new ThreadPoolExecutor(
            THREAD_COUNT,
            THREAD_COUNT,
            10,
            TimeUnit.SECONDS,
            // It has at most one entry per copy.
            new LinkedBlockingQueue<>(),
            task -> DaemonThreads.createThread("peer-adoption", task));
    private final Map<String, Job> jobs = new ConcurrentHashMap<>();
    private final Admin admin;
    private final KafkaClients clients;
    private final CopyRequirements requirements;
    private final PeerClient peers;

    public PeerRecordAdopter(Admin admin, KafkaClients clients, CopyRequirements requirements, PeerClient peers) {
        this.admin = admin;
        this.clients = clients;
        this.requirements = requirements;
        this.peers = peers;
        threads.allowCoreThreadTimeOut(true);
    }

    @Override
    public Progress advanceTransfer(Candidate candidate) {
        Job job = jobs.get(candidate.name());
        Progress result = job == null ? null : job.result;
        boolean sameTopic = job != null
                && job.candidate.topicId().equals(candidate.topicId())
                && job.candidate.origin().partitionCount() == candidate.origin().partitionCount();
        if (job != null && result == null) {
            job.renewLease(sameTopic);
            return job.pending;
        }
        if (result != null && sameTopic && !(result instanceof Pending)) {
            // A result is used once, because the peers' copies can change before the next one of this name is needed.
            jobs.remove(candidate.name());
            return result;
        }
        Job next = new Job(
                candidate,
                result instanceof Pending failure && sameTopic
                        ? failure
                        : new Pending("The copy first receives the records that other sites have adopted."));
        jobs.put(candidate.name(), next);
        threads.execute(FaultHandler.guardTask(next::runTransfer));
        return next.pending;
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }

    private final class Job {
        private final Candidate candidate;
        private volatile Pending pending;
        private volatile long renewalNanos = System.nanoTime();

        /** Null while the job runs, and a {@link Pending} after a failure. */
        private volatile @Nullable Progress result;

        Job(Candidate candidate, Pending pending) {
            this.candidate = candidate;
            this.pending = pending;
        }

        void renewLease(boolean current) {
            renewalNanos = System.nanoTime() - (current ? 0 : LEASE_DURATION.toNanos());
        }

        void runTransfer() {
            try {
                result = new AdoptedRecordTransfer(admin, clients, requirements, this::sendRequest, candidate)
                        .transferRecords();
            } catch (TransferLimits.UnmetRequirementException e) {
                result = new Pending(
                        "The copy first receives the records that other sites have adopted. " + e.getMessage() + ".",
                        true);
            } catch (IOException | KafkaException e) {
                result = new Pending("The records that other sites have adopted cannot be copied: " + e);
            }
        }

        private AdoptedRecordsResponse sendRequest(String peer, AdoptedRecordsRequest request) throws IOException {
            if (System.nanoTime() - renewalNanos >= LEASE_DURATION.toNanos()) {
                throw new IOException("The transfer was suspended");
            }
            AdoptedRecordsResponse response = peers.sendRequest(peer, request);
            if (!response.getError().isEmpty()) {
                throw new IOException("Site " + peer + " has failed: " + response.getError());
            }
            if (request.getOffset() > 0) {
                pending = new Pending(
                        "The copy first receives the records that site %s has adopted. Partition %d is at offset %d there."
                                .formatted(peer, request.getPartition(), request.getOffset()),
                        pending.requiresConfigs());
            }
            return response;
        }
    }
}
