package io.sitemirror.worker.source;

import io.sitemirror.worker.status.UnsentStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicIdPartition;

/** Counts the offsets that disconnected targets lack, which those targets cannot know. */
final class UnsentTracker {
    /** The connections of one site time out within this interval of each other. */
    private static final Duration INTERVAL = Duration.ofSeconds(2);

    private final Map<String, Target> targets = new HashMap<>();
    private final Map<String, UnsentStatus> statuses = new ConcurrentHashMap<>();
    private final SourceContext context;
    private final Predicate<String> isDisconnected;

    UnsentTracker(SourceContext context, Predicate<String> isDisconnected) {
        this.context = context;
        this.isDisconnected = isDisconnected;
    }

    /** Any thread may call this method. */
    List<UnsentStatus> getStatus() {
        return List.copyOf(statuses.values());
    }

    /** Adds the streams of a connection that has closed. */
    void addStreams(String targetSite, Map<TopicIdPartition, Long> deliveredOffsets) {
        targets.computeIfAbsent(targetSite, Target::new).deliveredOffsets.putAll(deliveredOffsets);
    }

    private final class Target {
        private final Map<TopicIdPartition, Long> deliveredOffsets = new HashMap<>();
        private final long disconnectedNanos = context.scheduler().getNanoTime();
        private final String site;

        Target(String site) {
            this.site = site;
            context.scheduler().schedule(INTERVAL, this::lookUpEndOffsets);
        }

        private void lookUpEndOffsets() {
            deliveredOffsets.keySet().removeIf(partition -> !EndOffsetLookup.isExported(context, site, partition));
            if (deliveredOffsets.isEmpty() || !isDisconnected.test(site)) {
                targets.remove(site);
                statuses.remove(site);
                return;
            }
            List<TopicIdPartition> partitions = List.copyOf(deliveredOffsets.keySet());
            EndOffsetLookup.start(context, site, partitions, endOffsets -> {
                long offsetCount = IntStream.range(0, partitions.size())
                        .mapToLong(index -> Math.max(
                                0, endOffsets.get(index) - deliveredOffsets.getOrDefault(partitions.get(index), 0L)))
                        .sum();
                long disconnectedMs =
                        TimeUnit.NANOSECONDS.toMillis(context.scheduler().getNanoTime() - disconnectedNanos);
                statuses.put(site, new UnsentStatus(site, endOffsets.contains(-1L) ? -1 : offsetCount, disconnectedMs));
                context.scheduler().schedule(INTERVAL, this::lookUpEndOffsets);
            });
        }
    }
}
