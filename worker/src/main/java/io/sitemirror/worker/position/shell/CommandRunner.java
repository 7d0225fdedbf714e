package io.sitemirror.worker.position.shell;

import io.sitemirror.worker.position.core.GroupEvent;
import io.sitemirror.worker.position.core.Position;
import io.sitemirror.worker.position.core.Seed;
import io.sitemirror.worker.position.core.TopicView;
import io.sitemirror.worker.proto.GroupCommand;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Turns the commands of operators into events for the groups of one shard. */
final class CommandRunner {
    private final List<CompletableFuture<String>> resultsAwaitingStore = new ArrayList<>();
    private final GroupTable table;
    private final PositionSummary summary;

    CommandRunner(GroupTable table, PositionSummary summary) {
        this.table = table;
        this.summary = summary;
    }

    /** See {@link ShardEngine#applyCommands}. */
    CompletableFuture<String> applyCommands(List<GroupCommand> commands, String topicPattern) {
        Declarations declarations = new Declarations(table.getScope(), topicPattern);
        String refusal = "";
        for (GroupCommand command : commands) {
            String result =
                    table.getScope().includesGroup(command.getGroup()) ? applyCommand(command, declarations) : "";
            refusal = refusal.isEmpty() ? result : refusal;
        }
        if (!refusal.isEmpty() || table.groupsAwaitingStore.isEmpty()) {
            return CompletableFuture.completedFuture(refusal);
        }
        CompletableFuture<String> stored = new CompletableFuture<>();
        resultsAwaitingStore.add(stored);
        return stored;
    }

    /** Returns the task that confirms the commands so far, once the state that is being written is durable. */
    Runnable takeCompletionTask() {
        List<CompletableFuture<String>> results = List.copyOf(resultsAwaitingStore);
        resultsAwaitingStore.clear();
        return () -> results.forEach(result -> result.complete(""));
    }

    void moveGroup(String name, boolean resolvesConflicts) {
        TrackedGroup group = table.groups.get(name);
        if (group != null) {
            table.applyEvent(group, new GroupEvent.MoveCommand(resolvesConflicts, table.clock.getCurrentTimeMillis()));
            group.listTracked().forEach(this::planAgain);
        }
    }

    /** Returns the partitions of the local {@code topics} in which {@code group} has no offset. */
    static List<TopicPartition> listPartitionsWithoutOffset(TrackedGroup group, List<String> topics) {
        List<TopicPartition> partitions = new ArrayList<>();
        for (String name : topics) {
            MirrorScope.Topic topic = group.owner.getScope().topics().get(name);
            for (int index = 0; topic != null && index < topic.partitionCount(); index++) {
                TopicPartition partition = new TopicPartition(name, index);
                TrackedPosition position = group.findTracked(partition);
                if (position == null || position.getCommittedOffset() < 0) {
                    partitions.add(partition);
                }
            }
        }
        return partitions;
    }

    /** Returns why the command is refused, or an empty string. */
    private String applyCommand(GroupCommand command, Declarations declarations) {
        String name = command.getGroup();
        switch (command.getKind()) {
            case MOVE -> moveGroup(name, /* resolvesConflicts= */ false);
            case SEED ->
                declarations
                        .findDeclaration(name)
                        .ifPresent(declaration -> seedTopics(name, declaration.localTopics()));
            case REWIND -> rewindGroup(name, command.getCompleteUntilMsMap());
            case DELETE -> {
                return deleteGroup(name);
            }
            case RESET -> {
                return resetGroup(name, command.getOffsetsList());
            }
            case REHEARSE -> {
                return markRehearsal(name);
            }
            default -> {
                return "This worker does not know the command " + command.getKindValue() + "; upgrade it.";
            }
        }
        return "";
    }

    private void rewindGroup(String name, Map<String, Long> completeUntilMs) {
        TrackedGroup group = table.groups.get(name);
        for (TrackedPosition position : group == null ? List.<TrackedPosition>of() : group.listTracked()) {
            if (PipelineTracker.rewindPosition(position, completeUntilMs)) {
                planAgain(position);
            }
        }
    }

    private String deleteGroup(String name) {
        TrackedGroup group = table.groups.get(name);
        if (group == null) {
            return "Site " + table.getScope().site() + " does not know group " + name + ".";
        }
        table.applyEvent(group, new GroupEvent.DeleteCommand(table.clock.getCurrentTimeMillis()));
        return "";
    }

    /** The caller has committed {@code offsets}. No partition is reset before the shard has read all of them. */
    private String resetGroup(String name, List<GroupCommand.Offset> offsets) {
        TrackedGroup group = table.groups.get(name);
        List<TopicPartition> partitions = new ArrayList<>();
        for (GroupCommand.Offset offset : offsets) {
            TopicPartition partition = new TopicPartition(offset.getTopic(), offset.getPartition());
            TrackedPosition position = group == null ? null : group.findTracked(partition);
            if (!table.getScope().topics().containsKey(partition.topic())) {
                continue;
            }
            if (position == null || position.getCommittedOffset() != offset.getOffset()) {
                return "The workers do not find offset " + offset.getOffset() + " of group " + name + " in " + partition
                        + ".";
            }
            partitions.add(partition);
        }
        long timeMs = table.clock.getCurrentTimeMillis();
        Map<String, TopicView> topics = new HashMap<>();
        for (TrackedPosition position : group == null ? List.<TrackedPosition>of() : group.listTracked()) {
            topics.computeIfAbsent(
                    position.partition.topic(), topic -> PartitionView.findTopic(table.getScope(), topic));
        }
        partitions.forEach(partition -> table.applyEvent(
                Objects.requireNonNull(group), new GroupEvent.ResetCommand(partition, topics, timeMs)));
        return "";
    }

    private String markRehearsal(String name) {
        TrackedGroup group = table.findOrCreateGroup(name);
        if (group == null) {
            return "The partition of __consumer_offsets for group " + name
                    + " has too many groups; choose another name.";
        }
        if (!group.rehearsal && (group.getFacts().activeUntilMs() != 0 || !group.subscriptions.isEmpty())) {
            return "Group " + name + " is in use and mirrored; choose a new name.";
        }
        group.rehearsal = true;
        table.updateSettings(group);
        table.factsToStore.add(group);
        table.groupsAwaitingStore.add(group);
        return "";
    }

    private void seedTopics(String name, List<String> topics) {
        TrackedGroup group = topics.isEmpty() ? null : table.findOrCreateGroup(name);
        if (group != null) {
            addSeeds(group, listPartitionsWithoutOffset(group, topics));
        }
    }

    /** Seeds those of {@code partitions} in which the group has neither an offset nor a seed. */
    void seedPartitions(String name, List<TopicPartition> partitions) {
        TrackedGroup group = partitions.isEmpty() ? null : table.findOrCreateGroup(name);
        if (group != null) {
            addSeeds(
                    group,
                    partitions.stream()
                            .filter(partition -> lacksStart(group.findTracked(partition)))
                            .toList());
        }
    }

    private static boolean lacksStart(@Nullable TrackedPosition tracked) {
        if (tracked == null || tracked.getCommittedOffset() >= 0) {
            return tracked == null;
        }
        Position position = tracked.readPosition();
        return !position.hasFlag(Position.Flag.SEEDED) && position.checkpoints.isEmpty();
    }

    private void addSeeds(TrackedGroup group, List<TopicPartition> partitions) {
        List<Seed> seeds = partitions.stream()
                .map(partition -> new Seed(partition, Seed.Reason.SUBSCRIBED, false))
                .toList();
        long timeMs = table.clock.getCurrentTimeMillis();
        // A refused command must leave no position pending, or its sender would wait for it and send it again.
        if (!seeds.isEmpty() && group.acceptsNewOffsets(timeMs) && table.admitsPosition(group, seeds.size() - 1)) {
            table.applyEvent(group, new GroupEvent.SeedCommand(seeds, timeMs));
            group.listTracked().stream()
                    .filter(position -> position.getCommittedOffset() < 0)
                    .forEach(this::planAgain);
        }
    }

    /** No query may take the result of the last plan for that of the command. */
    private void planAgain(TrackedPosition position) {
        summary.setPending(position);
        table.invalidatePosition(position);
    }
}
