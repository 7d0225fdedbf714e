package io.sitemirror.gateway.site;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.gateway.log.LocalPrefix;
import io.sitemirror.gateway.log.Provenance;
import io.sitemirror.gateway.numbering.VirtualOffsets;
import io.sitemirror.worker.history.HistoryCodec;
import io.sitemirror.worker.history.HistoryEntry;
import io.sitemirror.worker.kafka.TopicIds;
import io.sitemirror.worker.position.gateway.LogDescriber;
import io.sitemirror.worker.proto.GatewayAnswer;
import io.sitemirror.worker.proto.GatewayQuery;
import io.sitemirror.worker.proto.LogDescription;
import io.sitemirror.worker.proto.LogQuery;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** The {@link Provenance} of one log, from the workers' answers. At most one refresh runs, and one more waits. */
final class WorkerProvenance implements Provenance {
    /** A verdict that is dropped is looked up again. */
    private static final int MAX_WRITER_COUNT = 1_024;

    /**
     * What the logs of one site share.
     *
     * @param originWorkers fails while nothing would show that the site was restored
     */
    record Source(String site, int slot, HistoryWitness witness, Workers originWorkers, Workers copyWorkers) {}

    private record Batch(long producerId, long baseOffset, long endOffset) {}

    private final Map<Long, Writer> writers = new ConcurrentHashMap<>();
    private final Map<Long, Batch> unknownBatches = new ConcurrentHashMap<>();
    private final Source source;
    private final TopicIdPartition partition;
    private final boolean copy;
    private final int leaderEpoch;
    private final HistoryWitness.Entries witnessed;
    private final int witnessedRevision;
    private volatile @Nullable LogNumbering numbering;
    private volatile boolean outdated = true;
    private volatile boolean renumbered;
    private CompletableFuture<Void> lastRefresh = completedFuture(null);
    private boolean refreshWaiting;

    WorkerProvenance(Source source, TopicIdPartition partition, boolean copy, int leaderEpoch) {
        this.source = source;
        this.partition = partition;
        this.copy = copy;
        this.leaderEpoch = leaderEpoch;
        witnessed = source.witness().getEntries(source.site(), partition.topicPartition());
        witnessedRevision = witnessed.getRevision();
    }

    @Override
    public CompletableFuture<Void> refresh(Currency currency) {
        boolean required = numbering == null || outdated || currency == Currency.LATEST;
        CompletableFuture<Void> previous;
        CompletableFuture<Void> result = new CompletableFuture<>();
        synchronized (this) {
            if (refreshWaiting || !required) {
                return lastRefresh.isDone() ? completedFuture(null) : lastRefresh;
            }
            refreshWaiting = true;
            previous = lastRefresh;
            lastRefresh = result;
        }
        previous.whenComplete((unused, failure) -> startRefresh(result));
        return result;
    }

    @Override
    public boolean isValid() {
        return !renumbered && witnessed.getRevision() == witnessedRevision;
    }

    @Override
    public boolean isOutdated() {
        return outdated;
    }

    @Override
    public int findIncarnation(long localOffset, Uuid originTopicId, int originEpoch, long originOffset) {
        LogNumbering known = numbering;
        int incarnation = UNKNOWN_INCARNATION;
        if (known != null) {
            incarnation = copy
                    ? known.findCopyIncarnation(localOffset, originTopicId, originEpoch, originOffset)
                    : known.findOriginIncarnation(originTopicId, originEpoch, originOffset);
        }
        if (incarnation == UNKNOWN_INCARNATION) {
            outdated = true;
        }
        return incarnation;
    }

    @Override
    public int predictIncarnation(int nextEpoch, long offset) {
        LogNumbering known = numbering;
        if (known == null) {
            throw new KafkaException("The history of " + partition.topicPartition() + " has not been loaded");
        }
        return known.predictOriginIncarnation(partition.topicId(), nextEpoch, offset);
    }

    @Override
    public int findEpochBefore(long offset) {
        LogNumbering known = numbering;
        return known == null ? OriginPosition.UNKNOWN_EPOCH : known.findEpochBefore(partition.topicId(), offset);
    }

    @Override
    public @Nullable OriginPosition decodePosition(long position) {
        LogNumbering known = numbering;
        return known == null ? null : known.decodePosition(partition.topicId(), position);
    }

    @Override
    public long getLatestEpochStart() {
        return witnessed.getEntries().stream()
                .filter(entry ->
                        VirtualOffsets.isEncodable(entry.incarnation(), entry.leaderEpoch(), entry.startOffset()))
                .mapToLong(entry ->
                        VirtualOffsets.encodeOffset(entry.incarnation(), entry.leaderEpoch(), entry.startOffset()))
                .max()
                .orElse(VirtualOffsets.BEGINNING);
    }

    @Override
    public Writer findWriter(long producerId, long baseOffset, long endOffset) {
        Writer writer = writers.getOrDefault(producerId, Writer.UNKNOWN);
        if (writer == Writer.UNKNOWN) {
            if (unknownBatches.size() < LogDescriber.MAX_OFFSET_COUNT / 2) {
                unknownBatches.putIfAbsent(producerId, new Batch(producerId, baseOffset, endOffset));
            }
            outdated = true;
        }
        return writer;
    }

    @Override
    public void addMarkerProducer(long producerId) {
        setWriter(producerId, Writer.WORKER);
    }

    @Override
    public LocalPrefix getPrefix() {
        LogNumbering known = numbering;
        return known == null ? LocalPrefix.NONE : known.getPrefix();
    }

    @Override
    public List<Long> listSegmentStarts() {
        LogNumbering known = numbering;
        return known == null ? List.of() : known.listSegmentStarts();
    }

    @Override
    public CompletableFuture<Conversion> fetchPositionBefore(long localOffset) {
        return sendQuery(List.of(localOffset)).thenApply(description -> {
            LogDescription.Conversion conversion = description.getConversions(0);
            if (!conversion.hasPosition()) {
                throw new KafkaException(
                        "The workers are looking up offset " + localOffset + " of " + partition.topicPartition());
            }
            return new Conversion(HistoryCodec.decodePosition(conversion.getPosition()), conversion.getExact());
        });
    }

    private void startRefresh(CompletableFuture<Void> result) {
        synchronized (this) {
            refreshWaiting = false;
        }
        outdated = false;
        List<Batch> batches = unknownBatches.values().stream()
                .limit(LogDescriber.MAX_OFFSET_COUNT / 2)
                .toList();
        batches.forEach(batch -> unknownBatches.remove(batch.producerId()));
        sendQuery(batches.stream()
                        .flatMap(batch -> List.of(batch.baseOffset(), batch.endOffset()).stream())
                        .toList())
                .thenAccept(description -> applyDescription(description, batches))
                .whenComplete((unused, failure) -> {
                    if (failure == null) {
                        result.complete(null);
                    } else {
                        outdated = true;
                        result.completeExceptionally(failure);
                    }
                });
    }

    private CompletableFuture<LogDescription> sendQuery(List<Long> offsets) {
        LogQuery.Builder query = LogQuery.newBuilder()
                .setTopic(partition.topic())
                .setPartition(partition.partition())
                .setTopicId(TopicIds.toProto(partition.topicId()))
                .setLeaderEpoch(leaderEpoch)
                .addAllOffsets(offsets);
        if (!copy) {
            query.setKnownEntries(HistoryCodec.encodeEntries(witnessed.getEntries(), HistoryEntry.NO_ID));
        }
        return (copy ? source.copyWorkers() : source.originWorkers())
                .sendQuery(GatewayQuery.newBuilder().setLog(query))
                .thenApply(GatewayAnswer::getLog);
    }

    /** A batch was copied if the origin position after it differs from that before it. */
    private void applyDescription(LogDescription description, List<Batch> batches) {
        for (int index = 0; index < batches.size(); index++) {
            LogDescription.Conversion before = description.getConversions(2 * index);
            LogDescription.Conversion after = description.getConversions(2 * index + 1);
            if (before.hasPosition() && after.getExact()) {
                setWriter(
                        batches.get(index).producerId(),
                        before.getPosition().equals(after.getPosition()) ? Writer.APPLICATION : Writer.WORKER);
            }
        }
        description.getSinkProducerIdsList().forEach(this::addMarkerProducer);
        // The origin can be lost before the witness has read an entry that this gateway serves.
        witnessed.addEntries(HistoryCodec.decodeEntries(description.getHistory()));
        LogNumbering previous = numbering;
        LogNumbering next = new LogNumbering(description, witnessed.getEntries(), source.slot());
        if (previous != null && next.renumbers(previous)) {
            renumbered = true;
        }
        numbering = next;
    }

    private void setWriter(long producerId, Writer writer) {
        if (writers.size() >= MAX_WRITER_COUNT && !writers.containsKey(producerId)) {
            writers.clear();
        }
        writers.put(producerId, writer);
    }
}
