package io.sitemirror.worker.migration;

import com.google.protobuf.ByteString;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.kafka.TopicIds;
import io.sitemirror.worker.proto.AdoptedRecordsRequest;
import io.sitemirror.worker.proto.AdoptedRecordsResponse;
import io.sitemirror.worker.proto.AdoptionProgress;
import io.sitemirror.worker.topic.AdoptedPrefix;
import io.sitemirror.worker.topic.CopyConfigs;
import io.sitemirror.worker.topic.CopyRequirements;
import io.sitemirror.worker.topic.TopicNames;
import io.sitemirror.worker.topic.admin.TopicAdmin;
import io.sitemirror.worker.topic.reconcile.PeerAdopter;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsSpec;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/**
 * Appends the records that a peer has adopted to a reserved copy, as another replicator would have.
 *
 * <p>Each page is one transaction, which also commits the peer's next offset and an {@link AdoptionProgress} for the group
 * {@code __sitemirror.adoption}. The topic has one transactional ID, so a new leader fences the former one before it reads that
 * progress. The last commit stores the local end, so that all leaders find the same prefix. The first one precedes all records,
 * and distinguishes them from an application's.
 */
final class AdoptedRecordTransfer {
    private static final String GROUP_ID = TopicNames.INTERNAL_PREFIX + "adoption";
    private static final Duration MARKER_POLL_INTERVAL = Duration.ofMillis(20);
    private static final Duration MARKER_TIMEOUT = Duration.ofSeconds(30);

    private final Admin admin;
    private final KafkaClients clients;
    private final CopyRequirements requirements;
    private final PeerRecordAdopter.PeerClient peers;
    private final PeerAdopter.Candidate candidate;

    private record Commit(long peerOffset, AdoptionProgress progress) {}

    AdoptedRecordTransfer(
            Admin admin,
            KafkaClients clients,
            CopyRequirements requirements,
            PeerRecordAdopter.PeerClient peers,
            PeerAdopter.Candidate candidate) {
        this.admin = admin;
        this.clients = clients;
        this.requirements = requirements;
        this.peers = peers;
        this.candidate = candidate;
    }

    /** Blocks until the local topic has all adopted records, or returns why it needs none. */
    PeerAdopter.Progress transferRecords() throws IOException {
        List<TopicPartition> partitions = IntStream.range(0, candidate.origin().partitionCount())
                .mapToObj(index -> new TopicPartition(candidate.name(), index))
                .toList();
        if (candidate.topicId().equals(Uuid.ZERO_UUID)) {
            return findHolders().isEmpty() ? new PeerAdopter.Unneeded() : new PeerAdopter.TopicMissing();
        }
        if (!isReservedCopy(partitions)) {
            // A client can have made the brokers create it, also this class's producer after a deletion.
            if (!candidate.configured()
                    && partitions.stream()
                            .allMatch(partition -> fetchEndOffset(partition, IsolationLevel.READ_UNCOMMITTED) == 0)
                    && !findHolders().isEmpty()) {
                throw new TransferLimits.UnmetRequirementException("The empty topic waits for the configs of a copy");
            }
            return new PeerAdopter.Unneeded();
        }
        Map<Integer, List<String>> holders = findHolders();
        Map<Integer, AdoptedPrefix> prefixes = new HashMap<>();
        for (TopicPartition partition : partitions) {
            Commit commit = fetchCommit(partition, false);
            AdoptionProgress progress = commit != null
                    ? commit.progress()
                    : selectPeer(partition, holders.getOrDefault(partition.partition(), List.of()));
            if (progress != null) {
                prefixes.put(
                        partition.partition(),
                        toPrefix(progress.hasCopyEndOffset() ? progress : transferPartition(partition, progress)));
            }
        }
        prefixes.values().removeIf(prefix -> prefix.copyEndOffset() == 0);
        // The catalog stores one origin topic ID for all prefixes.
        if (prefixes.values().stream()
                        .map(prefix -> prefix.originEnd().topicId())
                        .distinct()
                        .count()
                > 1) {
            throw new IOException(
                    "The sites " + candidate.peers() + " have adopted different incarnations of the topic");
        }
        return new PeerAdopter.Complete(Map.copyOf(prefixes));
    }

    /** Returns whether workers have configured the local topic, and only transfers have written to it. */
    private boolean isReservedCopy(List<TopicPartition> partitions) throws IOException {
        for (TopicPartition partition : partitions) {
            if (fetchEndOffset(partition, IsolationLevel.READ_UNCOMMITTED) > 0
                    && fetchCommit(partition, false) == null) {
                return false;
            }
        }
        return CopyConfigs.isCopyConfig(fetchConfigs());
    }

    private Map<String, String> fetchConfigs() {
        return new TopicAdmin(admin, clients)
                .describeConfigs(List.of(candidate.name()), (name, failure) -> {
                    throw failure;
                })
                .getOrDefault(candidate.name(), Map.of());
    }

    /** Returns the peers that retain adopted records, by partition index. */
    private Map<Integer, List<String>> findHolders() throws IOException {
        Map<Integer, List<String>> holders = new HashMap<>();
        AdoptedRecordsRequest request = createRequest(new TopicPartition(candidate.name(), 0))
                .setListsPartitions(true)
                .build();
        for (String peer : candidate.peers()) {
            for (int index : peers.sendRequest(peer, request).getRetainedPartitionsList()) {
                holders.computeIfAbsent(index, unused -> new ArrayList<>()).add(peer);
            }
        }
        return holders;
    }

    /** Returns the start of a transfer from the peer that retains the oldest adopted record, or null if none retains any. */
    private @Nullable AdoptionProgress selectPeer(TopicPartition partition, List<String> holders) throws IOException {
        AdoptionProgress selected = null;
        AdoptedCopyOrder.Probe selectedProbe = null;
        AdoptedCopyOrder order = new AdoptedCopyOrder(
                peers, createRequest(partition).setProbe(true).build());
        for (String peer : holders) {
            AdoptedRecordsResponse response = peers.sendRequest(peer, order.probeRequest());
            AdoptedCopyOrder.Probe probe = new AdoptedCopyOrder.Probe(peer, response);
            if (response.getHasRecords() && (selectedProbe == null || order.isPreferred(probe, selectedProbe))) {
                selectedProbe = probe;
                selected = AdoptionProgress.newBuilder()
                        .setVersion(AdoptedRecordService.VERSION)
                        .setLocalTopicId(TopicIds.toProto(candidate.topicId()))
                        .setPeer(peer)
                        .setPeerTopicId(response.getCopyTopicId())
                        .setOriginTopicId(response.getOriginTopicId())
                        .setOriginEndOffset(response.getOriginEndOffset())
                        .setMaxTimestamp(response.getMaxTimestamp())
                        .setCodec(response.getCodec())
                        .build();
            }
        }
        return selected;
    }

    /** Returns the final progress. It continues the stored one, or else begins with {@code start}. */
    private AdoptionProgress transferPartition(TopicPartition partition, AdoptionProgress start) throws IOException {
        KafkaProducer<byte[], byte[]> producer = createProducer(start.getCodec());
        try {
            producer.initTransactions();
            Commit commit = fetchCommit(partition, true);
            if (commit == null) {
                commit = new Commit(0, start);
                commitRecords(producer, partition, List.of(), commit);
            }
            while (!commit.progress().hasCopyEndOffset()) {
                commit = transferPage(producer, partition, commit);
            }
            return commit.progress();
        } finally {
            producer.close(Duration.ZERO);
        }
    }

    private Commit transferPage(KafkaProducer<byte[], byte[]> producer, TopicPartition partition, Commit previous)
            throws IOException {
        AdoptionProgress progress = previous.progress();
        AdoptedRecordsRequest.Builder request = createRequest(partition).setOffset(previous.peerOffset());
        AdoptedRecordsResponse response = peers.sendRequest(progress.getPeer(), request.build());
        if (!response.getCopyTopicId().equals(progress.getPeerTopicId())) {
            throw new IOException("Site " + progress.getPeer() + " has replaced its copy");
        }
        if (!response.getHasRecords()) {
            Commit last = new Commit(
                    previous.peerOffset(),
                    progress.toBuilder()
                            .setCopyEndOffset(waitForLastMarker(partition))
                            .build());
            commitRecords(producer, partition, List.of(), last);
            return last;
        }
        ByteString page = response.getPagePart();
        while (page.size() < response.getPageSize()) {
            AdoptedRecordsResponse part = peers.sendRequest(
                    progress.getPeer(), request.setReceivedSize(page.size()).build());
            if (part.getPagePart().isEmpty()
                    || part.getPageSize() != response.getPageSize()
                    || part.getNextOffset() != response.getNextOffset()) {
                throw new IOException("Site " + progress.getPeer() + " has deleted a record while sending it");
            }
            page = page.concat(part.getPagePart());
        }
        Commit next = new Commit(response.getNextOffset(), progress);
        List<ProducerRecord<byte[], byte[]>> records = AdoptedRecordPages.decodePage(page, partition);
        new TransferLimits(candidate, fetchConfigs()).checkRecords(records, progress.getCodec(), requirements);
        commitRecords(producer, partition, records, next);
        return next;
    }

    @SuppressWarnings({"FutureReturnValueIgnored", "removal"
    }) // A failed send fails the commit, and the group has no consumer.
    private static void commitRecords(
            KafkaProducer<byte[], byte[]> producer,
            TopicPartition partition,
            List<ProducerRecord<byte[], byte[]>> records,
            Commit commit) {
        String metadata = Base64.getEncoder().encodeToString(commit.progress().toByteArray());
        producer.beginTransaction();
        records.forEach(producer::send);
        producer.sendOffsetsToTransaction(
                Map.of(partition, new OffsetAndMetadata(commit.peerOffset(), metadata)),
                new ConsumerGroupMetadata(GROUP_ID));
        producer.commitTransaction();
    }

    /** Returns the log end. Brokers confirm a commit before they have written its markers. */
    private long waitForLastMarker(TopicPartition partition) throws IOException {
        long startNanos = System.nanoTime();
        while (System.nanoTime() - startNanos < MARKER_TIMEOUT.toNanos()) {
            long endOffset = fetchEndOffset(partition, IsolationLevel.READ_COMMITTED);
            if (endOffset == fetchEndOffset(partition, IsolationLevel.READ_UNCOMMITTED)) {
                return endOffset;
            }
            try {
                Thread.sleep(MARKER_POLL_INTERVAL.toMillis());
            } catch (InterruptedException e) {
                throw new InterruptException(e);
            }
        }
        throw new IOException(partition + " has had an open transaction for " + MARKER_TIMEOUT.toSeconds() + " s");
    }

    private long fetchEndOffset(TopicPartition partition, IsolationLevel isolation) {
        return TopicAdmin.getResult(
                        admin.listOffsets(Map.of(partition, OffsetSpec.latest()), new ListOffsetsOptions(isolation))
                                .partitionResult(partition))
                .offset();
    }

    /** Ignores the commit of a deleted topic. With {@code stable}, it waits for the outcome of a pending one. */
    private @Nullable Commit fetchCommit(TopicPartition partition, boolean stable) throws IOException {
        OffsetAndMetadata stored = TopicAdmin.getResult(admin.listConsumerGroupOffsets(
                                Map.of(
                                        GROUP_ID,
                                        new ListConsumerGroupOffsetsSpec().topicPartitions(List.of(partition))),
                                new ListConsumerGroupOffsetsOptions().requireStable(stable))
                        .partitionsToOffsetAndMetadata(GROUP_ID))
                .get(partition);
        if (stored == null) {
            return null;
        }
        AdoptionProgress progress;
        try {
            progress = AdoptionProgress.parseFrom(Base64.getDecoder().decode(stored.metadata()));
        } catch (IllegalArgumentException e) {
            throw new IOException("Group " + GROUP_ID + " has an application's commit in " + partition, e);
        }
        if (progress.getVersion() != AdoptedRecordService.VERSION) {
            throw new IOException("The progress of " + partition + " has the unknown version " + progress.getVersion());
        }
        return TopicIds.fromProto(progress.getLocalTopicId()).equals(candidate.topicId())
                ? new Commit(stored.offset(), progress)
                : null;
    }

    private KafkaProducer<byte[], byte[]> createProducer(String codec) {
        Map<String, Object> properties = clients.createProperties("adoption");
        properties.putAll(Map.of(
                ProducerConfig.TRANSACTIONAL_ID_CONFIG,
                GROUP_ID + "." + candidate.topicId(),
                ProducerConfig.ACKS_CONFIG,
                "all",
                ProducerConfig.ENABLE_IDEMPOTENCE_CONFIG,
                true,
                ProducerConfig.COMPRESSION_TYPE_CONFIG,
                codec,
                ProducerConfig.BATCH_SIZE_CONFIG,
                new TransferLimits(candidate, fetchConfigs()).getBatchSize(),
                // The topic's limit applies, and the page bounds the memory.
                ProducerConfig.MAX_REQUEST_SIZE_CONFIG,
                Integer.MAX_VALUE,
                ProducerConfig.BUFFER_MEMORY_CONFIG,
                (long) Integer.MAX_VALUE,
                ProducerConfig.METRIC_REPORTER_CLASSES_CONFIG,
                "",
                ProducerConfig.ENABLE_METRICS_PUSH_CONFIG,
                false));
        return clients.createProducer(properties, new ByteArraySerializer());
    }

    private AdoptedRecordsRequest.Builder createRequest(TopicPartition partition) {
        return AdoptedRecordsRequest.newBuilder()
                .setVersion(AdoptedRecordService.VERSION)
                .setCopyName(partition.topic())
                .setPartition(partition.partition())
                .setRestrictionTimeMs(candidate.origin().getRestrictionTimeMs());
    }

    private static AdoptedPrefix toPrefix(AdoptionProgress progress) {
        return new AdoptedPrefix(
                progress.getCopyEndOffset(),
                new OriginPosition(
                        TopicIds.fromProto(progress.getOriginTopicId()),
                        OriginPosition.UNKNOWN_EPOCH,
                        progress.getOriginEndOffset()),
                progress.getMaxTimestamp());
    }
}
