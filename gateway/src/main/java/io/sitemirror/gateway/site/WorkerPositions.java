package io.sitemirror.gateway.site;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.sitemirror.client.ClampedPosition;
import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.link.netty.NettyTransport;
import io.sitemirror.worker.position.model.TranslationState;
import io.sitemirror.worker.position.query.PositionReport;
import io.sitemirror.worker.position.query.PositionsClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.utils.Bytes;
import org.jspecify.annotations.Nullable;

/** {@link GroupPositions} from the query of {@code sitemirror positions}, and from {@link ClampedPosition#TOPIC}. */
final class WorkerPositions implements GroupPositions, AutoCloseable {
    private static final int CONCURRENT_QUERY_COUNT = 16;
    private static final int MAX_QUEUED_QUERY_COUNT = 1_024;
    private static final long QUERY_TIMEOUT_SECONDS = 5;

    private final Map<Bytes, ClampedPosition> clampedPositions = new ConcurrentHashMap<>();
    private final ExecutorService queries = new ThreadPoolExecutor(
            CONCURRENT_QUERY_COUNT,
            CONCURRENT_QUERY_COUNT,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(MAX_QUEUED_QUERY_COUNT),
            new DefaultThreadFactory("gateway-positions", true));
    private final String site;
    private final NettyTransport transport;
    private final PositionsClient client;
    private final TopicTail tail;

    WorkerPositions(MirrorConfig config, String site, KafkaClients clients) throws IOException {
        this.site = site;
        transport = NettyTransport.startClient(site, config);
        client = new PositionsClient(transport, site, config.getSite(site).workers());
        tail = new TopicTail(clients, site, ClampedPosition.TOPIC, this::applyRecord, () -> {});
    }

    CompletableFuture<Void> getLoaded() {
        return tail.getLoaded();
    }

    @Override
    public CompletableFuture<GroupView> fetchGroup(String groupId) {
        if (!tail.isCurrent()) {
            return failedFuture(
                    new IOException(ClampedPosition.TOPIC + " at " + site + " has not been read to its end"));
        }
        try {
            return CompletableFuture.supplyAsync(() -> queryGroup(groupId), queries)
                    .orTimeout(QUERY_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        } catch (RejectedExecutionException e) {
            return failedFuture(e);
        }
    }

    @Override
    public @Nullable ClampedPosition findClampedPosition(String groupId, TopicPartition partition) {
        return clampedPositions.isEmpty()
                ? null
                : clampedPositions.get(Bytes.wrap(ClampedPosition.encodeKey(groupId, partition)));
    }

    @Override
    public void close() {
        tail.close();
        queries.shutdownNow();
        transport.close();
    }

    private GroupView queryGroup(String groupId) {
        try {
            List<PositionReport> positions = client.getPositions(groupId);
            return new GroupView(
                    positions.stream()
                            .anyMatch(position -> !position.source().isEmpty()
                                    && !position.source().equals(site)),
                    positions.stream()
                            .filter(position -> position.committedOffset() >= 0)
                            .map(PositionReport::topic)
                            .collect(Collectors.toSet()),
                    selectPartitions(positions, TranslationState.PENDING),
                    selectPartitions(positions, TranslationState.CLAMPED));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CompletionException(e);
        }
    }

    private static Set<TopicPartition> selectPartitions(List<PositionReport> positions, TranslationState state) {
        return positions.stream()
                .filter(position -> position.state() == state)
                .map(position -> new TopicPartition(position.topic(), position.partition()))
                .collect(Collectors.toSet());
    }

    private void applyRecord(ConsumerRecord<byte[], byte[]> record) {
        Bytes key = Bytes.wrap(record.key());
        if (record.value() == null) {
            clampedPositions.remove(key);
        } else {
            clampedPositions.put(key, ClampedPosition.decodeValue(record.value()));
        }
    }
}
