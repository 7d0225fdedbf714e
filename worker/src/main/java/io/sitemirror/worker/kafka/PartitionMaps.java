package io.sitemirror.worker.kafka;

import it.unimi.dsi.fastutil.Hash;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenCustomHashMap;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenCustomHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Insertion-ordered collections of partitions. {@link TopicPartition#hashCode} collides for numbered topics: partition 1
 * of {@code events-10} has the hash code of partition 0 of {@code events-20}.
 */
public final class PartitionMaps {
    private static final Hash.Strategy<TopicPartition> STRATEGY = new Hash.Strategy<>() {
        @Override
        public int hashCode(TopicPartition partition) {
            return HashCommon.mix(partition.topic().hashCode()) + partition.partition();
        }

        @Override
        public boolean equals(@Nullable TopicPartition first, @Nullable TopicPartition second) {
            return Objects.equals(first, second);
        }
    };

    private PartitionMaps() {}

    public static <V> Map<TopicPartition, V> createMap() {
        return new Object2ObjectLinkedOpenCustomHashMap<>(1, STRATEGY);
    }

    public static Set<TopicPartition> createSet() {
        return new ObjectLinkedOpenCustomHashSet<>(STRATEGY);
    }
}
