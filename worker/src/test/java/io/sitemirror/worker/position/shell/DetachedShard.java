package io.sitemirror.worker.position.shell;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.offsetsync.ConvertedCommit;
import io.sitemirror.worker.offsetsync.OffsetTranslator;
import io.sitemirror.worker.position.core.Checkpoint;
import io.sitemirror.worker.position.core.Lineage;
import io.sitemirror.worker.position.core.Progress;
import io.sitemirror.worker.position.core.Version;
import io.sitemirror.worker.position.exchange.ImportProgress;
import io.sitemirror.worker.position.ingest.OffsetsListener.LoggedCommit;
import io.sitemirror.worker.position.session.ShardContext;
import io.sitemirror.worker.position.session.ShardId;
import io.sitemirror.worker.position.session.ShardSession;
import io.sitemirror.worker.position.store.ClampedStore;
import io.sitemirror.worker.position.wire.CheckpointDecoder;
import io.sitemirror.worker.position.wire.WireCheckpoint;
import io.sitemirror.worker.position.wire.WireVersion;
import io.sitemirror.worker.proto.CheckpointGeneration;
import io.sitemirror.worker.proto.StoredShardProgress;
import io.sitemirror.worker.runtime.Scheduler;
import io.sitemirror.worker.status.ProblemRegistry;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** The groups of one shard without its broker I/O. The first import from every other site is complete. */
public final class DetachedShard {
    private static final String GROUP = "billing";

    public final ShardEngine engine;

    private final ShardEngine.Factory factory;
    final ProblemRegistry problems = new ProblemRegistry();

    final ImportProgress progress = new ImportProgress();
    private final Scheduler clock;
    private final ShardSession session;

    public DetachedShard(MirrorScope scope, Scheduler clock, OffsetTranslator offsets) {
        this(scope, clock, offsets, new ShardEngine.Factory(Long.MAX_VALUE));
    }

    DetachedShard(MirrorScope scope, Scheduler clock, OffsetTranslator offsets, ShardEngine.Factory factory) {
        this.factory = factory;
        this.clock = clock;
        ShardContext context = new ShardContext(clock, null, null, null, clock, null, offsets, problems);
        session = new ShardSession(context, new ShardId(0, 1), 1, failure -> {
            throw failure;
        });

        progress.setReceived(
                scope.configuredSites().stream().collect(Collectors.toMap(site -> site, site -> clock.getNanoTime())));
        engine = factory.createEngine(new ShardEngine.Context(session, null, progress, clock.getNanoTime()), scope);
    }

    public static WireVersion decodeVersion(CheckpointGeneration message) {
        return VersionEntry.fromProto(message);
    }

    /** Imports {@code previous} from {@code site}, and reads a local commit of {@code offset} that continues it. */
    public void commitAfter(String site, ConvertedCommit previous, TopicPartition partition, long offset, int epoch) {
        Checkpoint checkpoint =
                new Checkpoint(Version.of(site, Lineage.ROOT), Progress.of(previous, Progress.UNKNOWN_HISTORY), "", 0);
        OriginPosition position = previous.position();
        WireCheckpoint wire =
                new WireCheckpoint(VersionEntry.of(checkpoint, VersionEntry.LegacyDetails.NONE), position, "");
        engine.importRow(site, new CheckpointDecoder.Row(GROUP, partition, wire, List.of()));
        RecordApplier applier = (RecordApplier) engine.createListener(0);
        long timeMs = clock.getCurrentTimeMillis();
        GroupRecord.OffsetCommit commit = new GroupRecord.OffsetCommit(GROUP, partition, offset, epoch, "", null);
        applier.applyCommit(
                applier.findOrCreatePosition(GROUP, partition),
                new LoggedCommit(commit, 1, timeMs, timeMs, false),
                false,
                1);
    }

    /** Continues the conversion of the commit, and returns its checkpoint, or null while a lookup is pending. */
    public @Nullable ConvertedCommit convertCommit(TopicPartition partition) {
        factory.resumePositions(partition);
        engine.convertCommits(clock.getNanoTime());
        return engine
                .findPosition(GROUP, partition)
                .listCheckpoints(engine.getScope().site())
                .stream()
                .map(checkpoint -> checkpoint.progress().toCommit())
                .findFirst()
                .orElse(null);
    }

    /** Ends the replay, and runs the conversions, timers and plans of all positions once. */
    public void evaluatePositions() {
        engine.finishReplay();
        engine.updateCheckpoints();
        engine.convertCommits(clock.getNanoTime());
        engine.planWrites(
                Duration.ZERO, StoredShardProgress.getDefaultInstance(), new ClampedStore(session, engine, () -> {}));
    }
}
