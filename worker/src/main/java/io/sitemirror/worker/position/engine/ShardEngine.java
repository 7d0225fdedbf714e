package io.sitemirror.worker.position.engine;

import io.sitemirror.worker.position.commit.OffsetWrite;
import io.sitemirror.worker.position.commit.WritePlanner;
import io.sitemirror.worker.position.exchange.ExchangeShard;
import io.sitemirror.worker.position.exchange.ExchangeState;
import io.sitemirror.worker.position.exchange.ImportProgress;
import io.sitemirror.worker.position.ingest.ShardReader;
import io.sitemirror.worker.position.session.ShardPosition;
import io.sitemirror.worker.position.session.ShardSession;
import io.sitemirror.worker.position.state.MirrorScope;
import io.sitemirror.worker.position.store.ClampedStore;
import io.sitemirror.worker.position.store.StoredState;
import io.sitemirror.worker.position.wire.WireVersion;
import io.sitemirror.worker.proto.CheckpointGeneration;
import io.sitemirror.worker.proto.GatewayAnswer;
import io.sitemirror.worker.proto.GroupCommand;
import io.sitemirror.worker.proto.GroupStartQuery;
import io.sitemirror.worker.proto.PositionsRequest;
import io.sitemirror.worker.proto.PositionsResponse;
import io.sitemirror.worker.proto.StoredShardProgress;
import io.sitemirror.worker.topic.TopicCatalog;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/**
 * The groups of one position shard and all decisions about them. The shard does the I/O: it reads the log into
 * the engine, stores its state, exchanges its checkpoints and commits the offsets that it plans.
 */
public interface ShardEngine extends ShardReader.Target, StoredState, ExchangeState {
    /** Creates the engines of one worker. */
    interface Factory {
        ShardEngine createEngine(Context context, MirrorScope scope);

        WireVersion decodeVersion(CheckpointGeneration message);

        /** Queues the positions of all engines that got a pending or clamped result for {@code partition}. */
        void resumePositions(TopicPartition partition);
    }

    /**
     * What an engine reads of its shard.
     *
     * @param startNanos when the shard began to load
     */
    record Context(ShardSession session, ExchangeShard shard, ImportProgress importProgress, long startNanos) {
        /** Returns the time before which the commits of {@code source} are translated or found pending. */
        public long getImportedNanos(String source) {
            return Objects.requireNonNullElse(importProgress.getTranslatedNanos(source), startNanos);
        }
    }

    /** The planned {@code writes}, how many positions have ever left the queue, and how many remain in it. */
    record PlannedWrites(List<? extends OffsetWrite> writes, long evaluationCount, int queuedCount) {}

    /** The status figures of the positions whose source is one site. */
    record SourceFigures(int groupCount, int conflictGroupCount, long clampedCount, long oldestUnvalidatedNanos) {}

    /** A request of a command at {@code peerSite} for the groups that {@code selector} accepts. */
    record GroupQuery(String peerSite, PositionsRequest request, Predicate<String> selector, TopicCatalog catalog) {}

    MirrorScope getScope();

    /** Applies {@code scope}, and evaluates the positions that it can affect. */
    void changeScope(MirrorScope scope);

    /** Sets the local brokers' {@code offsets.retention.minutes}, and how often translations are committed again. */
    void setOffsetRetention(Duration retention, Duration refreshInterval);

    /** Ends the replay of a takeover, and evaluates every position. */
    void finishReplay();

    /** Evaluates all positions in {@code partitions}, for which any earlier lookup result may be wrong. */
    void invalidatePartitions(Set<TopicPartition> partitions);

    /** Updates this site's checkpoints after events other than commits. */
    void updateCheckpoints();

    /** Converts the commits that were read after {@code sinceNanos} and those that have waited, and makes the seeds. */
    void convertCommits(long sinceNanos);

    /** Returns a time before the oldest commit that cannot be exported yet, or the maximum if there is none. */
    long getOldestUnconvertedNanos();

    /** Removes and returns the positions whose changes are due for export. */
    List<? extends ShardPosition> takePositionsToExport();

    /** Returns whether a translation has begun to wait for a lookup since the last call. */
    boolean takeLookupStarted();

    /** Starts the lookups of up to {@code maxPositionCount} queued translations. */
    void prefetchTranslations(int maxPositionCount);

    /**
     * Evaluates queued positions until the queue is empty or one transaction is full.
     *
     * @param refreshInterval how often translations are committed again
     * @param progress has the site's last restart
     */
    PlannedWrites planWrites(Duration refreshInterval, StoredShardProgress progress, ClampedStore clampedStore);

    WritePlanner getPlanner();

    /** Returns since when the oldest position of {@code source} lacks its translation, or the maximum. */
    long getOldestPendingNanos(String source);

    SourceFigures getFigures(String source);

    /**
     * Returns whether a local commit made before {@code timeMs} is still to be replaced by a translation.
     *
     * @param writtenPositions the positions of the running transaction
     */
    boolean isImportDeferred(long timeMs, Stream<ShardPosition> writtenPositions);

    Set<String> getGroupNames();

    long countMirroredGroups();

    /**
     * Applies {@code commands}, whose groups belong to this shard. The result is complete once their effects are stored. It
     * is empty, or says why a command was refused.
     *
     * @param topicPattern see {@link PositionsRequest#getTopicPattern}
     */
    default CompletableFuture<String> applyCommands(List<GroupCommand> commands, String topicPattern) {
        return CompletableFuture.completedFuture("This position engine takes no commands.");
    }

    /** Adds the selected groups to {@code response}, after it has resolved the conflicts that the request names. */
    void describeGroups(GroupQuery query, PositionsResponse.Builder response);

    /** Adds the groups for which a refilled copy must wait, and the shard unless it lacks one of {@code copies}. */
    void describeRefills(Map<String, String> copies, PositionsResponse.Builder response);

    /** Returns where the consumers of a group of this shard must start, or why that is not known yet. */
    default GatewayAnswer.Builder describeStart(GroupStartQuery query) {
        return GatewayAnswer.newBuilder().setFailure("This position engine does not serve gateways");
    }

    void close();
}
