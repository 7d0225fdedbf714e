package io.sitemirror.worker.position.shell;

import io.sitemirror.worker.offsetsync.OffsetTranslator;
import io.sitemirror.worker.position.core.ConversionPlanner;
import io.sitemirror.worker.position.core.FastPath;
import io.sitemirror.worker.position.core.GroupEvent;
import io.sitemirror.worker.position.core.PendingCommit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Runs the lookups that turn local commits into checkpoints, and tracks how old the oldest unexported commit is. */
final class ConversionRunner {
    /** A commit that waits for a lookup. */
    private static final class Wait {
        /** A time before the oldest unconverted commit. */
        long sinceNanos;

        /** The record offset of that commit. */
        long recordOffset;

        /** A time before the next commit, or {@link TrackedPosition#NO_TIME}. */
        long nextCommitNanos = TrackedPosition.NO_TIME;

        /** When the log start was first needed, or {@link TrackedPosition#NO_TIME}. */
        long logStartNanos = TrackedPosition.NO_TIME;
    }

    private final Map<TrackedPosition, Wait> waits = new LinkedHashMap<>();

    /** The converted positions whose export waits for the store or the first import, with a time before their commits. */
    private final Map<TrackedPosition, Long> unstoredSinceNanos = new LinkedHashMap<>();

    /** The advances whose lookup of the log start began in the last call of {@link #convertCommits}. Most need no {@link Wait}. */
    private final List<TrackedPosition> startedPositions = new ArrayList<>();

    private final Set<TopicPartition> uncheckedPartitions = new LinkedHashSet<>();
    private final GroupTable table;
    private final PartitionView view;
    private final AdvanceRunner advances;
    private final OffsetTranslator offsets;

    /** A time before the commits of {@link #startedPositions}. */
    private long startedSinceNanos;

    ConversionRunner(GroupTable table, PartitionView view, AdvanceRunner advances, OffsetTranslator offsets) {
        this.offsets = offsets;
        this.advances = advances;
        this.table = table;
        this.view = view;
    }

    /** Converts the queued commits. {@code sinceNanos} is a time before those that were read since the last call. */
    void convertCommits(long sinceNanos) {
        for (TrackedPosition position : startedPositions) {
            position.group.convertingCount--;
            convertPosition(position, startedSinceNanos);
        }
        startedPositions.clear();
        startedSinceNanos = sinceNanos;
        for (int count = table.positionsToConvert.size(); count > 0; count--) {
            // The position stays queued meanwhile, so that its own events do not add it again.
            TrackedPosition position = table.positionsToConvert.getFirst();
            if (tryStartLookup(position)) {
                startedPositions.add(position);
                position.group.convertingCount++;
            } else {
                convertPosition(position, sinceNanos);
            }
            table.positionsToConvert.removeFirst();
        }
    }

    /** Queues the commits that wait, because a condition other than a lookup has changed. */
    void retryConversions() {
        waits.keySet().forEach(table.positionsToConvert::add);
    }

    /** Returns a time before the oldest commit that cannot be exported yet, or the maximum if there is none. Exports call it in parallel. */
    synchronized long getOldestUnexportedNanos() {
        unstoredSinceNanos
                .keySet()
                .removeIf(position ->
                        position.removed || (!isWithheld(position) && !table.positionsToExport.contains(position)));
        long oldestNanos = startedPositions.isEmpty() ? Long.MAX_VALUE : startedSinceNanos;
        for (Iterator<Map.Entry<TrackedPosition, Wait>> entries =
                        waits.entrySet().iterator();
                entries.hasNext(); ) {
            Map.Entry<TrackedPosition, Wait> entry = entries.next();
            if (entry.getValue().sinceNanos >= oldestNanos) {
                // While a broker is slow, reading the row of each waiting position would take a twentieth of the
                // thread.
                continue;
            }
            if (isWaiting(entry.getKey())) {
                oldestNanos = entry.getValue().sinceNanos;
            } else {
                entry.getKey().group.convertingCount--;
                entries.remove();
            }
        }
        return unstoredSinceNanos.values().stream().reduce(oldestNanos, Math::min);
    }

    String describeOldestWait() {
        return waits.entrySet().stream()
                .min(Comparator.comparingLong(entry -> entry.getValue().sinceNanos))
                .map(entry -> "A commit of group '%s' in %s waits for a lookup, and %d wait for the store."
                        .formatted(entry.getKey().getGroupName(), entry.getKey().partition, unstoredSinceNanos.size()))
                .orElse(unstoredSinceNanos.size() + " commits wait for the store.");
    }

    /** Queues the partitions whose logs may have a new gap or start. */
    void addPartitions(Set<TopicPartition> partitions) {
        uncheckedPartitions.addAll(partitions);
    }

    /** Corrects this site's checkpoints in the queued partitions. A partition stays queued while a lookup is pending. */
    void correctCheckpoints() {
        uncheckedPartitions.removeIf(partition -> {
            boolean finished = true;
            for (TrackedPosition position : table.getPositions(partition)) {
                GroupEvent event;
                while ((event = ConversionPlanner.planCorrection(position.group, position.index, view.select(position)))
                        != null) {
                    table.applyEvent(position.group, event);
                }
                finished &= !view.isPending();
            }
            return finished;
        });
    }

    /** Starts the lookups of a new advance on the fast path. Returns false if it may be converted at once, or is any other commit. */
    private boolean tryStartLookup(TrackedPosition position) {
        PendingCommit pending = position.removed ? null : FastPath.findPendingCommit(position.group, position.index);
        if (pending == null || findWait(position) != null || !UnverifiedCommits.tryStartLookup(position, offsets)) {
            return false;
        }
        return pending.leaderEpoch() >= 0 || !advances.tryConvert(position);
    }

    private @Nullable Wait findWait(TrackedPosition position) {
        return waits.isEmpty() ? null : waits.get(position);
    }

    private void convertPosition(TrackedPosition position, long sinceNanos) {
        if (position.removed) {
            return;
        }
        TrackedGroup group = position.group;
        Wait known = findWait(position);
        Wait wait = known == null ? new Wait() : known;
        long recordOffset = group.getRecordOffset(position.index);
        if (known == null) {
            wait.sinceNanos = sinceNanos;
            wait.recordOffset = recordOffset;
        } else if (recordOffset != wait.recordOffset && wait.nextCommitNanos == TrackedPosition.NO_TIME) {
            wait.nextCommitNanos = sinceNanos;
        }
        view.setCommitNanos(() -> {
            wait.logStartNanos =
                    wait.logStartNanos == TrackedPosition.NO_TIME ? table.clock.getNanoTime() : wait.logStartNanos;
            return wait.logStartNanos;
        });
        UnverifiedCommits.verifyCommits(position, table, offsets);
        boolean converted = advances.tryConvert(position) || (!view.isPending() && applyConversions(position));
        if (converted && isWithheld(position)) {
            unstoredSinceNanos.putIfAbsent(position, wait.sinceNanos);
        }
        if (view.isPending()) {
            table.suspendPosition(position);
        }
        if (!isWaiting(position)) {
            position.commitTopicId = group.needsConversion(position.index) ? position.commitTopicId : null;
            endWait(position);
            return;
        }
        if (converted) {
            wait.sinceNanos = wait.nextCommitNanos == TrackedPosition.NO_TIME ? sinceNanos : wait.nextCommitNanos;
            wait.nextCommitNanos = TrackedPosition.NO_TIME;
            wait.recordOffset = recordOffset;
        }
        if (waits.put(position, wait) == null) {
            group.convertingCount++;
        }
    }

    /** Returns whether a commit has become a checkpoint. */
    private boolean applyConversions(TrackedPosition position) {
        boolean converted = false;
        GroupEvent event;
        while ((event = ConversionPlanner.planConversion(position.group, position.index, view.select(position)))
                != null) {
            table.applyEvent(position.group, event);
            converted |= event instanceof GroupEvent.Converted;
        }
        return converted;
    }

    private boolean isWithheld(TrackedPosition position) {
        return position.group.isWithheld(position.index, view.isFirstImportExpected());
    }

    private boolean isWaiting(TrackedPosition position) {
        return !position.removed
                && position.group.needsConversion(position.index)
                && position.group.isIncluded()
                && table.getScope().includesPartition(position.partition);
    }

    private void endWait(TrackedPosition position) {
        if (!waits.isEmpty() && waits.remove(position) != null) {
            position.group.convertingCount--;
        }
    }
}
