package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.mutation.annotation.NotNull;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.sitemirror.client.ClampedPosition;
import io.sitemirror.worker.kafka.TopicIds;
import io.sitemirror.worker.kafka.group.GroupWriter.KeyValue;
import io.sitemirror.worker.position.session.ShardPosition;
import io.sitemirror.worker.position.shell.DetachedShard;
import io.sitemirror.worker.position.shell.MirrorScope;
import io.sitemirror.worker.proto.CheckpointGeneration;
import io.sitemirror.worker.proto.StoredCheckpointKey;
import io.sitemirror.worker.proto.StoredPositionBlock;
import io.sitemirror.worker.proto.StoredShardProgress;
import io.sitemirror.worker.proto.StoredSubscription;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

/** Stored state is refused with an {@link IOException}, or can be evaluated, stored and loaded again. */
public class StateCodecFuzzTest {
    private static final SimulatedMesh MESH = new SimulatedMesh(1, UnaryOperator.identity());
    private static final SimulatedSite SITE = MESH.sites.get(0);
    private static final MirrorScope SCOPE = MirrorScope.of(SITE.name, MESH.config.get(), SITE.catalog.get());

    public static void fuzzerTestOneInput(
            @NotNull StoredPositionBlock block,
            int blockIndex,
            @NotNull StoredSubscription subscription,
            byte[] key,
            byte @NotNull [] value)
            throws IOException {
        Map<ByteBuffer, ByteBuffer> records = createRecords(block, blockIndex);
        records.put(encodeMessage(createKey().setSubscription("").build()), encodeMessage(subscription));
        if (key != null) {
            records.put(ByteBuffer.wrap(key), ByteBuffer.wrap(value));
        }
        loadAndEvaluate(records);
    }

    @Test
    void acceptsOnlyIndexesWithinTheTables() throws IOException {
        for (int topicIndex : List.of(0, 1)) {
            StoredPositionBlock block = StoredPositionBlock.newBuilder()
                    .addPositions(StoredPositionBlock.Position.newBuilder().setTopicIndex(topicIndex))
                    .build();

            assertThat(loadAndEvaluate(createRecords(block, 0))).isEqualTo(topicIndex == 0);
        }
    }

    /** Returns whether {@code records} were accepted. */
    private static boolean loadAndEvaluate(Map<ByteBuffer, ByteBuffer> records) throws IOException {
        DetachedShard shard = createShard();
        StoredShardProgress progress;
        try {
            progress = shard.engine.restoreState(records);
        } catch (IOException expected) {
            return false;
        }
        shard.evaluatePositions();
        for (ShardPosition position : shard.engine.drainClampedChanges()) {
            ClampedPosition.encodeKey(position.getGroupName(), position.getPartition());
            if (position.getUnclamped() != null) {
                new ClampedPosition(position.getUnclamped(), position.getCommittedOffset()).encodeValue();
            }
        }
        for (KeyValue change : shard.engine.drainChanges(progress)) {
            records.compute(
                    ByteBuffer.wrap(change.key()),
                    (key, previous) -> change.value() == null ? null : ByteBuffer.wrap(change.value()));
        }
        createShard().engine.restoreState(records);
        return true;
    }

    private static DetachedShard createShard() {
        return new DetachedShard(SCOPE, MESH.simulation, SITE.workers.get(0).translator);
    }

    /** Puts valid entries at the start of the block's tables. */
    private static Map<ByteBuffer, ByteBuffer> createRecords(StoredPositionBlock block, int blockIndex) {
        StoredPositionBlock.Builder value =
                StoredPositionBlock.newBuilder().addTopics("orders").addTopicIds(TopicIds.toProto(new Uuid(1, 1)));
        SimulatedMesh.SITE_NAMES.forEach(site -> value.addGenerations(
                CheckpointGeneration.newBuilder().setSite(site).putCounters(site, 1)));
        return new LinkedHashMap<>(Map.of(
                encodeMessage(createKey().setBlockIndex(blockIndex).build()),
                encodeMessage(value.mergeFrom(block).build())));
    }

    private static StoredCheckpointKey.Builder createKey() {
        return StoredCheckpointKey.newBuilder().setGroup("billing");
    }

    private static ByteBuffer encodeMessage(MessageLite message) {
        return ByteString.copyFrom(new byte[] {1})
                .concat(message.toByteString())
                .asReadOnlyByteBuffer();
    }
}
