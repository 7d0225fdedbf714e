package io.sitemirror.worker.position;

import io.sitemirror.worker.offsetsync.ConvertedCommit;
import io.sitemirror.worker.position.core.Position;
import io.sitemirror.worker.position.shell.ShardEngine;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * What a shard holds of one position.
 *
 * @param reachedOffset the committed offset, or -1 if that is a seed
 */
record HeldPosition(Map<String, ConvertedCommit> checkpointsBySite, long reachedOffset) {
    static @Nullable HeldPosition find(ShardEngine engine, String group, TopicPartition partition) {
        Position position = engine.findPosition(group, partition);
        if (position == null) {
            return null;
        }
        Map<String, ConvertedCommit> checkpoints = new TreeMap<>();
        position.checkpoints.forEach(checkpoint ->
                checkpoints.put(checkpoint.getSite(), checkpoint.progress().toCommit()));
        return new HeldPosition(checkpoints, position.getReachedOffset());
    }
}
