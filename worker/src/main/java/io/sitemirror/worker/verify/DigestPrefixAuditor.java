package io.sitemirror.worker.verify;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.worker.coordination.Membership;
import io.sitemirror.worker.coordination.SiteAssignment;
import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.kafka.fetch.BrokerRangeReader;
import io.sitemirror.worker.kafka.fetch.RangeReader;
import io.sitemirror.worker.kafka.fetch.RangeReader.OffsetRange;
import io.sitemirror.worker.link.Transport;
import io.sitemirror.worker.proto.DigestRange;
import io.sitemirror.worker.proto.DigestRequest;
import io.sitemirror.worker.proto.DigestResponse;
import io.sitemirror.worker.runtime.DaemonThreads;
import io.sitemirror.worker.topic.AdoptedPrefix;
import io.sitemirror.worker.topic.PrefixAuditor;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the {@link AdoptedComparison} of {@code verify} in a worker, for one partition at a time. */
public final class DigestPrefixAuditor implements PrefixAuditor, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DigestPrefixAuditor.class);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(10);

    /** At 16 bytes each in a hash map. */
    private static final int MAX_ABSENT_KEYS = 1_000_000;

    private final ScheduledExecutorService executor = DaemonThreads.createScheduledExecutor("adoption-audit");
    private final KafkaClients clients;
    private final CopyVerifier.Origin origins;

    DigestPrefixAuditor(KafkaClients clients, CopyVerifier.Origin origins) {
        this.clients = clients;
        this.origins = origins;
    }

    public static DigestPrefixAuditor create(KafkaClients clients, Transport transport, Membership membership) {
        return new DigestPrefixAuditor(clients, request -> {
            SiteAssignment origin = membership.getAssignments().get().get(request.getOriginSite());
            if (origin == null) {
                throw new IOException("The workers of site " + request.getOriginSite() + " are unknown");
            }
            return DigestService.connectThrough(
                            transport, origin.site(), origin.leader().address())
                    .compareDigests(request);
        });
    }

    @Override
    public CompletableFuture<Optional<String>> findDoubt(
            OriginPartition origin, TopicPartition copy, AdoptedPrefix prefix) {
        Audit audit = new Audit(origin, copy, prefix);
        executor.execute(audit);
        return audit.result;
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }

    /** Keeps its progress when a request or a read fails. */
    private final class Audit implements Runnable {
        private final CompletableFuture<Optional<String>> result = new CompletableFuture<>();
        private final List<String> doubts = new ArrayList<>();
        private final CompactedKeys compactedKeys = new CompactedKeys();
        private final OriginPartition origin;
        private final TopicPartition copy;
        private final AdoptedPrefix prefix;
        private final AdoptedComparison comparison;

        Audit(OriginPartition origin, TopicPartition copy, AdoptedPrefix prefix) {
            this.origin = origin;
            this.copy = copy;
            this.prefix = prefix;
            comparison = new AdoptedComparison(
                    DigestRange.newBuilder().setTopic(origin.topic()).setPartition(origin.partition()),
                    prefix,
                    OriginDigests.MAX_LISTED_RECORDS,
                    compactedKeys,
                    offset -> doubts.add("The adopted records lack origin offset " + offset));
        }

        @Override
        public void run() {
            if (result.isDone()) {
                return;
            }
            try (RangeReader reader = new BrokerRangeReader(clients, IsolationLevel.READ_COMMITTED)) {
                compareRecords(reader);
                result.complete(doubts.stream().findFirst());
            } catch (IOException | KafkaException e) {
                LOG.warn("Cannot compare the adopted records of {} with their origin: {}", copy, e.toString());
                if (!executor.isShutdown()) {
                    var unused = executor.schedule(this, RETRY_DELAY.toMillis(), TimeUnit.MILLISECONDS);
                }
            }
        }

        private void compareRecords(RangeReader reader) throws IOException {
            RecordHasher hasher = new RecordHasher();
            while (true) {
                boolean searchesKeys = comparison.isComplete()
                        || comparison.getPendingKeyCount() > CopyVerifier.MAX_PENDING_ADOPTED_KEYS;
                reader.readRanges(
                        Map.of(copy, comparison.getSearchRange(searchesKeys)),
                        (partition, record) -> comparison.matchRecord(record, hasher) && !result.isDone());
                comparison.finishSearch(searchesKeys);
                if (compactedKeys.getKeyCount() > MAX_ABSENT_KEYS) {
                    doubts.add("The adopted records lack the origin's records of over " + MAX_ABSENT_KEYS + " keys");
                }
                if (result.isDone() || !doubts.isEmpty()) {
                    return;
                }
                if (comparison.isComplete()) {
                    compareKeys(reader, hasher);
                    return;
                }
                fetchOriginRecords();
            }
        }

        private void fetchOriginRecords() throws IOException {
            DigestResponse response = origins.compareDigests(DigestRequest.newBuilder()
                    .setVersion(DigestService.VERSION)
                    .setOriginSite(origin.site())
                    .setPayloadsOnly(true)
                    .addRanges(comparison.createNextRange())
                    .build());
            if (response.getResultsCount() != 1) {
                throw new IOException(response.getError());
            }
            if (!response.getPayloadsOnly()) {
                doubts.add(
                        "The workers of site " + origin.site() + " run a release without digests of adopted records");
            } else if (!response.getResults(0)
                    .getTopicId()
                    .equals(prefix.originEnd().topicId().toString())) {
                doubts.add("Site " + origin.site() + " no longer exports the adopted topic");
            } else {
                comparison.addOriginRecords(response.getResults(0));
            }
        }

        private void compareKeys(RangeReader reader, RecordHasher hasher) {
            if (compactedKeys.hasDeletedKeys()) {
                reader.readRanges(Map.of(copy, new OffsetRange(0, prefix.copyEndOffset())), (partition, record) -> {
                    compactedKeys.checkDeletion(record, hasher);
                    return !result.isDone();
                });
            }
            compactedKeys.reportDifferences(cause -> {
                if (doubts.isEmpty()) {
                    doubts.add("Among the adopted records, " + cause);
                }
            });
        }
    }
}
