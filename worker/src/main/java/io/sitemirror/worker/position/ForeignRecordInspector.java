package io.sitemirror.worker.position;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.offsetsync.MappedRecords;
import io.sitemirror.worker.proto.GroupSummary;
import io.sitemirror.worker.proto.PositionsResponse;
import io.sitemirror.worker.runtime.Scheduler;
import io.sitemirror.worker.status.Incident;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.topic.AdoptedPrefix;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.commons.lang3.StringUtils;
import org.apache.kafka.common.TopicIdPartition;
import org.jspecify.annotations.Nullable;

/** Adds to a source's summaries the copies in which a move would leave another application's records unread. */
final class ForeignRecordInspector {
    private final Scheduler scheduler;
    private final LogReader logs;
    private final Function<TopicIdPartition, @Nullable MappedRecords> storedMaps;
    private final ProblemRegistry problems;
    private final TopicCatalog catalog;
    private final String target;

    ForeignRecordInspector(
            Scheduler scheduler,
            LogReader logs,
            Function<TopicIdPartition, @Nullable MappedRecords> storedMaps,
            ProblemRegistry problems,
            TopicCatalog catalog,
            String target) {
        this.scheduler = scheduler;
        this.logs = logs;
        this.storedMaps = storedMaps;
        this.problems = problems;
        this.catalog = catalog;
        this.target = target;
    }

    /** {@code listPositions} returns the positions of a group at this site. */
    CompletableFuture<PositionsResponse> inspectGroups(
            PositionsResponse response, Function<String, List<GroupSummary.Position>> listPositions) {
        Predicate<GroupSummary> hasStoppedHere = group -> !group.getActive() && !group.getWithoutLocalClients();
        Set<String> affectedTopics = findLastOffsets().keySet().stream()
                .map(subject -> catalog.remoteTopics().get(StringUtils.substringBeforeLast(subject, "-")))
                .filter(Objects::nonNull)
                .map(this::getTargetName)
                .collect(Collectors.toSet());
        Map<String, List<GroupSummary.Position>> positionsByGroup = new HashMap<>();
        for (GroupSummary group : response.getGroupsList()) {
            if (!group.getWithoutLocalClients()
                    && (!group.getActive()
                            || !Collections.disjoint(
                                    affectedTopics, group.getMirroredTopicsMap().keySet()))) {
                positionsByGroup.put(
                        group.getGroup(),
                        listPositions.apply(group.getGroup()).stream()
                                .filter(position -> isRead(group, position))
                                .toList());
            }
        }
        if (positionsByGroup.isEmpty()) {
            return CompletableFuture.completedFuture(response);
        }
        Map<TopicIdPartition, Long> startOffsets = new HashMap<>();
        response.getGroupsList().stream()
                .filter(hasStoppedHere)
                .flatMap(group -> positionsByGroup.getOrDefault(group.getGroup(), List.of()).stream())
                .forEach(position ->
                        startOffsets.merge(getPartition(position), getFirstUnreadOffset(position), Math::min));
        return CopyTailProbe.findForeignRecords(
                        scheduler, logs, storedMaps, startOffsets, problems::reportForeignRecord)
                .thenApply(unprobed -> addResults(response, positionsByGroup, unprobed));
    }

    private PositionsResponse addResults(
            PositionsResponse response,
            Map<String, List<GroupSummary.Position>> positionsByGroup,
            Set<TopicIdPartition> unprobed) {
        Map<String, Long> lastOffsets = findLastOffsets();
        boolean loaded = problems.getIncidents().isLoaded();
        PositionsResponse.Builder result = response.toBuilder();
        for (GroupSummary.Builder group : result.getGroupsBuilderList()) {
            Set<String> topics = new TreeSet<>();
            for (GroupSummary.Position position : positionsByGroup.getOrDefault(group.getGroup(), List.of())) {
                TopicIdPartition partition = getPartition(position);
                if (lastOffsets.getOrDefault(partition.topicPartition().toString(), -1L)
                        >= getFirstUnreadOffset(position)) {
                    topics.add(position.getTopic());
                } else if (!loaded || unprobed.contains(partition)) {
                    group.setLookupPending(true);
                }
            }
            group.addAllUnreadForeignTopics(topics);
        }
        return result.build();
    }

    /** Returns the last foreign offset of each partition with an open incident. */
    private Map<String, Long> findLastOffsets() {
        return problems.getIncidents().listOpenIncidents().stream()
                .filter(incident -> incident.kind().equals(Incident.FOREIGN_RECORDS))
                .collect(Collectors.toMap(Incident::subject, Incident::lastOffset));
    }

    /** Returns whether {@code position} is in a copy that {@code group} reads and that the target may learn of. */
    private boolean isRead(GroupSummary group, GroupSummary.Position position) {
        RemoteTopic copy = catalog.remoteTopics().get(position.getTopic());
        return copy != null
                && position.getPartition() < copy.partitionCount()
                && group.containsMirroredTopics(getTargetName(copy))
                && !group.getUnmatchedTopicsList().contains(getTargetName(copy));
    }

    /** The records that another replicator wrote have no origin header either. */
    private long getFirstUnreadOffset(GroupSummary.Position position) {
        AdoptedPrefix prefix = catalog.findAdoptedPrefix(getPartition(position));
        return Math.max(position.getCommittedOffset(), prefix == null ? 0 : prefix.copyEndOffset());
    }

    private TopicIdPartition getPartition(GroupSummary.Position position) {
        return new TopicIdPartition(
                Objects.requireNonNull(catalog.remoteTopics().get(position.getTopic()))
                        .topicId(),
                position.getPartition(),
                position.getTopic());
    }

    private String getTargetName(RemoteTopic copy) {
        return new OriginPartition(copy.origin().site(), copy.origin().name(), 0)
                .toLocalPartition(target)
                .topic();
    }
}
