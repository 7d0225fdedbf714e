package io.sitemirror.worker.offsetsync.store;

import static java.util.Objects.requireNonNull;

import io.sitemirror.worker.history.HistoryEntry;
import io.sitemirror.worker.history.OriginHistory;
import io.sitemirror.worker.kafka.LeaderEpochs;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.offsetsync.OriginHistories;
import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.runtime.Scheduler;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Gives a random history ID to each leader epoch of an exported partition that has records. Any worker does so on demand,
 * and the site's leader also polls, so that an epoch's start is stored before retention deletes it.
 *
 * <p>A restore rolls the stored IDs back together with the logs. The epochs that the restored cluster issues again
 * therefore get other IDs than the lost ones had.
 */
public final class HistoryAssigner implements OriginHistories {
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(5);

    /** Copying must not depend on the leader of {@link SyncTopic#HISTORIES}. */
    private static final Duration FIRST_RESULT_TIMEOUT = Duration.ofSeconds(1);

    private final Map<TopicPartition, Set<Watch>> watches = new HashMap<>();
    private final Map<TopicIdPartition, Refresh> refreshes = new HashMap<>();

    /** The leader epoch in which each stored chain was compared with its log, since the cluster could last have been restored. */
    private final Map<TopicIdPartition, Integer> checkedEpochs = new HashMap<>();

    private final RandomGenerator random;
    private final Scheduler scheduler;
    private final LogReader reader;
    private final LeaderEpochs leaderEpochs;
    private final HistoryStore store;
    private final ObservableValue<TopicCatalog> catalog;
    private volatile BooleanSupplier isSiteLeader = () -> false;
    private Set<String> exportedTopics = Set.of();

    /** {@code scheduler} is that of {@code store}, and {@code reader} and {@code leaderEpochs} belong to it. */
    public HistoryAssigner(
            Scheduler scheduler,
            LogReader reader,
            LeaderEpochs leaderEpochs,
            HistoryStore store,
            ObservableValue<TopicCatalog> catalog,
            RandomGenerator random) {
        this.random = random;
        this.scheduler = scheduler;
        this.reader = reader;
        this.leaderEpochs = leaderEpochs;
        this.store = store;
        this.catalog = catalog;
    }

    /** Starts loading the stored histories. */
    public void start() {
        store.addListener(partitions -> (partitions.isEmpty() ? watches.keySet() : partitions)
                .forEach(partition -> watches.getOrDefault(partition, Set.of()).forEach(Watch::deliverHistory)));
        store.startReading();
        catalog.subscribe(scheduler, this::applyCatalog);
        scheduler.execute(() -> {
            leaderEpochs.addUpdateListener(() -> List.copyOf(refreshes.values()).forEach(Refresh::onMetadataUpdate));
            scheduler.scheduleRepeatedly(POLL_INTERVAL, this::pollPartitions);
        });
    }

    public void setLeaderCheck(BooleanSupplier check) {
        isSiteLeader = check;
    }

    /** Must run on the store's thread after each period without any broker, in which the cluster may have been restored. */
    public void onOutageEnded() {
        checkedEpochs.clear();
        store.reloadHistories();
    }

    @Override
    public Cancellable watchHistory(
            TopicIdPartition partition,
            List<HistoryEntry> peerEntries,
            Executor executor,
            Consumer<OriginHistory> listener) {
        Watch watch = new Watch(partition, executor, listener);
        scheduler.execute(() -> watch.start(peerEntries));
        return watch;
    }

    @Override
    public void requireEpoch(TopicIdPartition partition, int leaderEpoch) {
        scheduler.execute(() -> refreshHistory(partition, leaderEpoch, () -> {}));
    }

    private void applyCatalog(TopicCatalog topics) {
        checkedEpochs.keySet().removeIf(partition -> !isExported(partition));
        refreshes.values().removeIf(refresh -> {
            boolean obsolete = !isExported(refresh.partition);
            if (obsolete) {
                refresh.walk.cancel();
            }
            return obsolete;
        });
        exportedTopics.stream()
                .filter(topic -> !topics.exportedTopics().containsKey(topic))
                .forEach(leaderEpochs::removeTopic);
        exportedTopics = topics.exportedTopics().keySet();
    }

    private boolean isExported(TopicIdPartition partition) {
        OriginTopic topic = catalog.get().exportedTopics().get(partition.topic());
        return topic != null && topic.topicId().equals(partition.topicId());
    }

    private void pollPartitions() {
        if (isSiteLeader.getAsBoolean()) {
            leaderEpochs.requestUpdate();
            catalog.get().exportedTopics().forEach((name, topic) -> {
                for (int index = 0; index < topic.partitionCount(); index++) {
                    TopicIdPartition partition = new TopicIdPartition(topic.topicId(), index, name);
                    if (!refreshes.containsKey(partition)) {
                        refreshHistory(partition, 0, () -> {});
                    }
                }
            });
        }
    }

    /** Runs {@code onStored} once the epochs up to at least {@code minLeaderEpoch} have IDs, unless the export ends. */
    private void refreshHistory(TopicIdPartition partition, int minLeaderEpoch, Runnable onStored) {
        int leaderEpoch = isExported(partition) ? leaderEpochs.getLeaderEpoch(partition) : -1;
        OriginHistory history = store.findHistory(partition.topicPartition());
        if (history != null
                && checkedEpochs.containsKey(partition)
                && leaderEpoch >= minLeaderEpoch
                && findEntry(history, partition, leaderEpoch, leaderEpoch) != null) {
            onStored.run();
        } else if (isExported(partition)) {
            refreshes.computeIfAbsent(partition, Refresh::new).addRequest(minLeaderEpoch, onStored);
        }
    }

    /** Returns the chain's last entry with a leader epoch in the given range, or null. */
    private static @Nullable HistoryEntry findEntry(
            OriginHistory history, TopicIdPartition partition, int minEpoch, int maxEpoch) {
        HistoryEntry result = null;
        for (HistoryEntry entry : history.chain()) {
            boolean matches = entry.topicId().equals(partition.topicId())
                    && entry.leaderEpoch() >= minEpoch
                    && entry.leaderEpoch() <= maxEpoch;
            result = matches ? entry : result;
        }
        return result;
    }

    /** Adds the epochs of {@code walk} that another worker has not added meanwhile. */
    private OriginHistory addEpochs(OriginHistory history, TopicIdPartition partition, EpochWalk.Result walk) {
        List<LogPosition> starts = walk.starts();
        OriginHistory result = history;
        int previousEpoch = walk.previousEpoch();
        for (int index = 0; index < starts.size(); index++) {
            LogPosition start = starts.get(index);
            if (starts.subList(index, starts.size()).stream()
                    .allMatch(
                            later -> findEntry(history, partition, later.leaderEpoch(), later.leaderEpoch()) == null)) {
                HistoryEntry predecessor = findEntry(result, partition, 0, previousEpoch);
                long rootId = start.offset() == 0 ? store.getRootId() : HistoryEntry.NO_ID;
                result = result.startEpoch(
                        random.nextLong() | 1,
                        partition.topicId(),
                        start.leaderEpoch(),
                        start.offset(),
                        predecessor == null ? rootId : predecessor.id());
            }
            previousEpoch = start.leaderEpoch();
        }
        return result;
    }

    /** The pending requests for one partition. A request during a walk needs another walk. */
    private final class Refresh {
        private final TopicIdPartition partition;
        private List<Runnable> callbacks = new ArrayList<>();
        private Cancellable walk = () -> {};
        private boolean running;
        private boolean awaitsMetadata;

        Refresh(TopicIdPartition partition) {
            this.partition = partition;
        }

        void addRequest(int minLeaderEpoch, Runnable onStored) {
            callbacks.add(onStored);
            // One update suffices for an epoch that a caller has seen. After a restore, it may never return.
            awaitsMetadata |= leaderEpochs.getLeaderEpoch(partition) < minLeaderEpoch;
            continueRefresh();
        }

        void onMetadataUpdate() {
            awaitsMetadata = false;
            continueRefresh();
        }

        private void continueRefresh() {
            if (running || refreshes.get(partition) != this) {
                return;
            }
            if (callbacks.isEmpty()) {
                refreshes.remove(partition);
            } else if (awaitsMetadata || leaderEpochs.getLeaderEpoch(partition) < 0) {
                leaderEpochs.requestUpdate();
            } else {
                running = true;
                store.runWhenCaughtUp(this::checkHead, () -> {});
            }
        }

        /**
         * Removes the chain's last entries if the log does not reach their start in earlier leader epochs. The backup of
         * the IDs can be later than that of a log, whose reissued epochs would otherwise inherit the IDs of lost ones.
         * A second unclean election can also remove the head's epoch, without a record in a new one.
         */
        private void checkHead() {
            if (refreshes.get(partition) != this) {
                return;
            }
            HistoryEntry head = requireNonNull(store.findHistory(partition.topicPartition()))
                    .getHead();
            if (checkedEpochs.getOrDefault(partition, -1) == leaderEpochs.getLeaderEpoch(partition)
                    || head == null
                    || head.predecessorId() == HistoryEntry.NO_ID
                    || !head.topicId().equals(partition.topicId())
                    || head.leaderEpoch() == 0) {
                startWalk();
                return;
            }
            // The cached leader epoch can be older than the chain, so only the broker's answers count.
            checkEpochEnd(
                    head,
                    head.leaderEpoch(),
                    () -> checkEpochEnd(
                            head, head.leaderEpoch() - 1, () -> store.runWhenCaughtUp(this::startWalk, () -> {})));
        }

        /** Runs {@code onValid} if {@code leaderEpoch} ends at or after the start of {@code head}, and removes that entry otherwise. */
        private void checkEpochEnd(HistoryEntry head, int leaderEpoch, Runnable onValid) {
            walk = reader.findEpochEndByTopicId(
                    partition,
                    leaderEpoch,
                    end -> {
                        if (end.offset() >= head.startOffset()
                                && (leaderEpoch < head.leaderEpoch() || end.leaderEpoch() >= leaderEpoch)) {
                            onValid.run();
                            return;
                        }
                        store.updateHistory(
                                partition.topicPartition(),
                                history -> history.getHeadId() == head.id()
                                        ? history.addEntries(List.of(), head.predecessorId())
                                        : history,
                                () -> store.runWhenCaughtUp(this::checkHead, () -> {}));
                    },
                    error -> {});
        }

        private void startWalk() {
            if (refreshes.get(partition) != this) {
                return;
            }
            List<Runnable> answered = callbacks;
            callbacks = new ArrayList<>();
            int leaderEpoch = leaderEpochs.getLeaderEpoch(partition);
            checkedEpochs.put(partition, leaderEpoch);
            OriginHistory known = requireNonNull(store.findHistory(partition.topicPartition()));
            walk = new EpochWalk(
                    reader,
                    partition,
                    Math.max(0, leaderEpoch),
                    epoch -> findEntry(known, partition, epoch, epoch) != null,
                    result -> {
                        Runnable onStored = () -> {
                            running = false;
                            answered.forEach(Runnable::run);
                            continueRefresh();
                        };
                        // The brokers reject lookups from outdated metadata, so the cache now has the log's epoch.
                        if (leaderEpochs.getLeaderEpoch(partition) != leaderEpoch) {
                            callbacks.addAll(answered);
                            running = false;
                            continueRefresh();
                        } else {
                            storeEpochs(known, result, onStored);
                        }
                    });
        }

        /** A walk of an earlier log must not replace the head that another worker has stored since. */
        private void storeEpochs(OriginHistory known, EpochWalk.Result result, Runnable onStored) {
            store.updateHistory(
                    partition.topicPartition(),
                    history ->
                            history.getHeadId() == known.getHeadId() ? addEpochs(history, partition, result) : history,
                    onStored);
        }
    }

    private final class Watch implements Cancellable {
        private final TopicIdPartition partition;
        private final Executor executor;
        private final Consumer<OriginHistory> listener;
        private @Nullable OriginHistory deliveredHistory;
        private boolean refreshed;
        private volatile boolean cancelled;

        Watch(TopicIdPartition partition, Executor executor, Consumer<OriginHistory> listener) {
            this.partition = partition;
            this.executor = executor;
            this.listener = listener;
        }

        @Override
        public void cancel() {
            cancelled = true;
            scheduler.execute(() -> watches.computeIfPresent(partition.topicPartition(), (key, remaining) -> {
                remaining.remove(this);
                return remaining.isEmpty() ? null : remaining;
            }));
        }

        void start(List<HistoryEntry> peerEntries) {
            watches.computeIfAbsent(partition.topicPartition(), unused -> new LinkedHashSet<>())
                    .add(this);
            Cancellable timeout = scheduler.schedule(FIRST_RESULT_TIMEOUT, () -> notifyListener(OriginHistory.EMPTY));
            Runnable onMerged = () -> {
                timeout.cancel();
                refreshed = true;
                deliverHistory();
            };
            store.runWhenCaughtUp(
                    () -> refreshHistory(
                            partition,
                            0,
                            () -> store.updateHistory(
                                    partition.topicPartition(),
                                    history -> history.addEntriesAtOrigin(peerEntries),
                                    onMerged)),
                    () -> {});
        }

        void deliverHistory() {
            OriginHistory history = refreshed ? store.findHistory(partition.topicPartition()) : null;
            if (history != null && !history.equals(deliveredHistory)) {
                notifyListener(history);
            }
        }

        private void notifyListener(OriginHistory history) {
            deliveredHistory = history;
            executor.execute(() -> {
                if (!cancelled) {
                    listener.accept(history);
                }
            });
        }
    }
}
