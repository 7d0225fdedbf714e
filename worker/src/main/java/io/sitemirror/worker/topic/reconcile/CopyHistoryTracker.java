package io.sitemirror.worker.topic.reconcile;

import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.config.StartPosition;
import io.sitemirror.worker.config.TopicsConfig;
import io.sitemirror.worker.topic.CopyHistory;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.catalog.CatalogEntry;
import io.sitemirror.worker.topic.catalog.CatalogEntry.Copy;
import io.sitemirror.worker.topic.catalog.CatalogState;
import io.sitemirror.worker.topic.catalog.TopicSelection;
import java.time.Duration;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** Derives the {@link CopyHistory} of each copy from its stored entry. */
final class CopyHistoryTracker {
    /** The time within which all sites are expected to load a changed filter. */
    private static final Duration CONFIG_RETENTION = Duration.ofHours(1);

    private static final int MAX_STORED_SELECTION_BYTES = 256 << 10;

    private final IdentityHashMap<MirrorConfig, Long> lastUseNanos = new IdentityHashMap<>();
    private final BiPredicate<MirrorConfig, OriginTopic> topicFilter;
    private @Nullable TopicsConfig topics;
    private List<MirrorConfig> storedConfigs = List.of();
    private CatalogEntry.@Nullable TopicFilter lastFilter;
    private long unseenChangeMs;
    private boolean recentlyChangedUnseen;

    CopyHistoryTracker(BiPredicate<MirrorConfig, OriginTopic> topicFilter) {
        this.topicFilter = topicFilter;
    }

    /** A topic that a recent configuration excluded is not new when it appears. */
    void recordConfig(MirrorConfig config, long nowNanos) {
        lastUseNanos.values().removeIf(nanos -> nowNanos - nanos > CONFIG_RETENTION.toNanos());
        lastUseNanos.put(config, nowNanos);
        topics = config.topics();
    }

    /** Returns the entry for {@code config}. After a change that this leader neither saw nor finds stored, no topic is new for a while. */
    CatalogEntry recordFilter(CatalogState state, MirrorConfig config, long nowMs) {
        int hash = Arrays.asList(config.topics().include(), config.topics().exclude(), config.flows())
                .toString()
                .hashCode();
        CatalogEntry.TopicFilter stored = state.findTopicFilter();
        long changedMs = stored == null ? 0 : stored.hash() == hash ? stored.changedMs() : nowMs;
        boolean historyKnown =
                stored == null || !stored.selections().isEmpty() || nowMs - changedMs >= CONFIG_RETENTION.toMillis();
        CatalogEntry.TopicFilter filter = new CatalogEntry.TopicFilter(
                hash,
                changedMs,
                historyKnown
                        ? addSelection(
                                stored == null ? List.of() : stored.selections(),
                                TopicSelection.fromConfig(config),
                                nowMs)
                        : List.of());
        storedConfigs = filter.selections().stream()
                .map(selection -> selection.applyToConfig(config))
                .toList();
        if (stored != null && !stored.equals(lastFilter)) {
            unseenChangeMs = filter.changedMs();
        }
        lastFilter = filter;
        recentlyChangedUnseen = storedConfigs.isEmpty() && nowMs - unseenChangeMs < CONFIG_RETENTION.toMillis();
        return filter;
    }

    private static List<TopicSelection> addSelection(List<TopicSelection> stored, TopicSelection current, long nowMs) {
        List<TopicSelection> selections = Stream.concat(
                        stored.stream()
                                .filter(selection -> !selection.equals(current))
                                .map(selection -> selection.limitEndTime(nowMs))
                                .filter(selection -> nowMs - selection.endMs() < CONFIG_RETENTION.toMillis()),
                        Stream.of(current))
                .toList();
        return selections.stream().mapToLong(TopicSelection::getEncodedSize).sum() <= MAX_STORED_SELECTION_BYTES
                ? selections
                : List.of();
    }

    List<CatalogEntry> addHistories(CatalogState state, List<CatalogEntry> entries, long nowMs) {
        Set<String> copiedSites = Stream.concat(
                        state.getEntries(Copy.class).stream()
                                .map(copy -> copy.topic().origin().site()),
                        state.getEntries(CatalogEntry.ListedSite.class).stream().map(CatalogEntry.ListedSite::alias))
                .collect(Collectors.toSet());
        return entries.stream()
                .map(entry -> entry instanceof Copy copy
                        ? new Copy(copy.topic()
                                .withHistory(
                                        addLateStart(state, copy.topic(), getHistory(state, copiedSites, copy.topic()))
                                                .withReplacementTime(getReplacementTime(state, copy.topic(), nowMs))
                                                .withCompactionEnd(getCompactionEnd(state, copy.topic(), nowMs))
                                                .withCompactionPaused(
                                                        copy.topic().history().compactionPaused())))
                        : entry)
                .toList();
    }

    private static long getCompactionEnd(CatalogState state, RemoteTopic topic, long nowMs) {
        Copy stored = state.getCopy(topic.name());
        if (stored == null
                || topic.origin().isCompacted()
                || !stored.topic().origin().topicId().equals(topic.origin().topicId())) {
            return 0;
        }
        return stored.topic().origin().isCompacted()
                ? nowMs
                : stored.topic().history().compactionEndedMs();
    }

    /** The reservation between a copy's deletion and its creation has the zero topic ID, and keeps the evidence. */
    private static long getReplacementTime(CatalogState state, RemoteTopic topic, long nowMs) {
        Copy stored = state.getCopy(topic.name());
        if (stored == null) {
            return 0;
        }
        Uuid storedId = stored.topic().topicId();
        long storedMs = stored.topic().history().replacedMs();
        boolean isFirstCopy = storedId.equals(Uuid.ZERO_UUID) && storedMs == 0;
        return isFirstCopy || storedId.equals(topic.topicId()) ? storedMs : nowMs;
    }

    private CopyHistory addLateStart(CatalogState state, RemoteTopic topic, CopyHistory history) {
        Copy stored = state.getCopy(topic.name());
        boolean wasLate = stored != null
                && stored.topic().topicId().equals(topic.topicId())
                && stored.topic().history().lateStart();
        boolean isLate =
                topics != null && !topics.getRule(topic.origin().name()).start().equals(StartPosition.EARLIEST);
        return wasLate || isLate ? history.withLateStart() : history;
    }

    private CopyHistory getHistory(CatalogState state, Set<String> copiedSites, RemoteTopic topic) {
        OriginTopic origin = topic.origin();
        Copy stored = state.getCopy(topic.name());
        if (stored == null) {
            return new CopyHistory(
                    copiedSites.contains(origin.site())
                            && !recentlyChangedUnseen
                            && Stream.concat(lastUseNanos.keySet().stream(), storedConfigs.stream())
                                    .allMatch(config -> topicFilter.test(config, origin)),
                    0);
        }
        RemoteTopic previous = stored.topic();
        if (previous.topicId().equals(Uuid.ZERO_UUID)) {
            return new CopyHistory(
                    previous.history().newTopic(),
                    previous.history().addedPartitionCount(),
                    topic.history().createdMs());
        }
        if (!previous.topicId().equals(topic.topicId())) {
            return new CopyHistory(false, 0, topic.history().createdMs());
        }
        int initialCount = previous.origin().topicId().equals(origin.topicId())
                ? Math.min(
                        previous.getInitialPartitionCount(), previous.origin().partitionCount())
                : 0;
        return new CopyHistory(
                previous.history().newTopic(),
                Math.max(0, topic.partitionCount() - initialCount),
                previous.history().createdMs());
    }
}
