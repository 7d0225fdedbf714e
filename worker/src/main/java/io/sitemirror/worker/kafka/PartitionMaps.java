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

    /** A direct-mapped cache. Races are harmless, because the elements are immutable. */
    private static final @Nullable TopicPartition[] INSTANCES = new TopicPartition[1 << 18];

    private PartitionMaps() {}

    /** Returns an equal partition that is usually the same instance, so that it takes no memory and compares quickly. */
    public static TopicPartition internPartition(TopicPartition partition) {
        int index = STRATEGY.hashCode(partition) & (INSTANCES.length - 1);
        TopicPartition instance = INSTANCES[index];
        if (instance == null || !instance.equals(partition)) {
            instance = new TopicPartition(partition.topic().intern(), partition.partition());
            INSTANCES[index] = instance;
        }
        return instance;
    }

    public static <V> Map<TopicPartition, V> createMap() {
        return new Object2ObjectLinkedOpenCustomHashMap<>(1, STRATEGY);
    }

    /** Returns a map with a low load factor, because each key that a lookup compares in vain is a cache miss. */
    public static <V> Map<TopicPartition, V> createSparseMap() {
        return new Object2ObjectLinkedOpenCustomHashMap<>(1, Hash.VERY_FAST_LOAD_FACTOR, STRATEGY);
    }

    public static Set<TopicPartition> createSet() {
        return new ObjectLinkedOpenCustomHashSet<>(STRATEGY);
    }
}
