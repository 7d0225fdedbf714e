package io.sitemirror.worker.position.core;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Earlier checkpoints of a transactional group. Checkpoints overtake a backlog, so the current one can be later than the
 * output that this site holds, and that output is lost with its site. A start at an earlier checkpoint produces it again.
 *
 * <p>Each {@code completeUntilMs} argument has, by site, a time on that site's clock such that this site holds all of its
 * records and transaction markers up to then. A missing site has none.
 *
 * @param samples by partition, in the order of their arrival
 */
public record PipelineHistory(Map<TopicPartition, List<Checkpoint>> samples) {
    public static final PipelineHistory EMPTY = new PipelineHistory(Map.of());

    /** A longer backlog thins the samples out, which only increases the repeats. */
    static final int MAX_SAMPLE_COUNT = 16;

    /** Returns the history with the current checkpoints of {@code group}. The interval of the calls bounds the repeats. */
    public PipelineHistory addSamples(Group group, Map<String, Long> completeUntilMs) {
        Map<TopicPartition, List<Checkpoint>> result = new HashMap<>();
        for (Position position : group.readPositions()) {
            List<Checkpoint> current = listTransactionalWinners(group, position);
            List<Checkpoint> kept = new ArrayList<>(listSamples(position, current));
            current.stream().filter(checkpoint -> !kept.contains(checkpoint)).forEach(kept::add);
            Checkpoint complete = findLastComplete(kept, completeUntilMs);
            kept.subList(0, complete == null ? 0 : kept.indexOf(complete)).clear();
            while (kept.size() > MAX_SAMPLE_COUNT) {
                kept.remove(findDensestIndex(kept));
            }
            if (!kept.isEmpty()) {
                result.put(position.partition, List.copyOf(kept));
            }
        }
        return new PipelineHistory(Map.copyOf(result));
    }

    /** Returns whether this site may lack output that {@code group} has produced before its checkpoint in {@code position}. */
    public static boolean mayLackOutput(Group group, Position position, Map<String, Long> completeUntilMs) {
        return listTransactionalWinners(group, position).stream()
                .anyMatch(checkpoint -> !isComplete(checkpoint, completeUntilMs));
    }

    /** Returns the events of {@code failover --consistent}, or null if a partition has no sample that is old enough. */
    public @Nullable List<GroupEvent> planRewinds(Group group, Map<String, Long> completeUntilMs, long timeMs) {
        List<GroupEvent> events = new ArrayList<>();
        for (Position position : group.readPositions()) {
            if (mayLackOutput(group, position, completeUntilMs)) {
                List<Checkpoint> candidates = listSamples(position, listTransactionalWinners(group, position));
                Checkpoint complete = findLastComplete(candidates, completeUntilMs);
                if (complete == null) {
                    return null;
                }
                events.add(new GroupEvent.RewindCommand(position.partition, complete, timeMs));
            }
        }
        return events;
    }

    /** A sample from before a rewind can be further than the current checkpoint. */
    private List<Checkpoint> listSamples(Position position, List<Checkpoint> current) {
        return samples.getOrDefault(position.partition, List.of()).stream()
                .filter(sample -> !current.isEmpty()
                        && current.stream()
                                .allMatch(checkpoint -> sample.getLineage().includes(checkpoint.getLineage())))
                .toList();
    }

    private static List<Checkpoint> listTransactionalWinners(Group group, Position position) {
        String site = group.settings.site();
        return position
                .listCheckpoints(
                        Selection.of(position.listVersions(), group.settings).listCandidates(site))
                .stream()
                .filter(checkpoint -> checkpoint.transactionTimeMs() != 0
                        && !checkpoint.getSite().equals(site))
                .toList();
    }

    /** Returns the last sample that is complete, and that follows no incomplete one. */
    private static @Nullable Checkpoint findLastComplete(List<Checkpoint> samples, Map<String, Long> completeUntilMs) {
        return samples.stream()
                .takeWhile(sample -> isComplete(sample, completeUntilMs))
                .max(Comparator.comparingLong(
                        sample -> sample.progress().position().offset()))
                .orElse(null);
    }

    private static boolean isComplete(Checkpoint checkpoint, Map<String, Long> completeUntilMs) {
        return checkpoint.transactionTimeMs() <= completeUntilMs.getOrDefault(checkpoint.getSite(), 0L);
    }

    /** Returns the index of the inner sample whose removal leaves the shortest interval. */
    private static int findDensestIndex(List<Checkpoint> samples) {
        return IntStream.range(1, samples.size() - 1)
                .boxed()
                .min(Comparator.comparingLong(index -> samples.get(index + 1).transactionTimeMs()
                        - samples.get(index - 1).transactionTimeMs()))
                .orElseThrow();
    }
}
