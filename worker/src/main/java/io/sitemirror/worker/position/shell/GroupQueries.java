package io.sitemirror.worker.position.shell;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.worker.offsetsync.OffsetTranslator;
import io.sitemirror.worker.position.core.Checkpoint;
import io.sitemirror.worker.position.core.Group;
import io.sitemirror.worker.position.core.GroupEvent;
import io.sitemirror.worker.position.core.OffsetPlanner;
import io.sitemirror.worker.position.core.Position;
import io.sitemirror.worker.position.query.GroupMatcher;
import io.sitemirror.worker.proto.GroupSummary;
import io.sitemirror.worker.proto.PositionsRequest;
import io.sitemirror.worker.proto.PositionsResponse;
import io.sitemirror.worker.status.Incident;
import io.sitemirror.worker.status.IncidentLedger;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the queries of commands and of the refill gate for one running shard. */
record GroupQueries(
        GroupTable table,
        PositionSummary summary,
        PartitionView view,
        CheckpointImporter importer,
        List<String> liveSources,
        Collection<TableExport> exports,
        ShardEngine.Context context) {
    private static final Logger LOG = LoggerFactory.getLogger(GroupQueries.class);

    /** Exceeds the delay of a lookup. The end of a held copy does not change. */
    private static final long MAX_LOG_END_AGE_NANOS = Duration.ofSeconds(10).toNanos();

    void describeGroups(ShardEngine.GroupQuery query, PositionsResponse.Builder response) {
        MirrorScope scope = table.getScope();
        String peerSite = query.peerSite();
        PositionsRequest request = query.request();
        boolean local = peerSite.equals(scope.site());
        Declarations declarations = new Declarations(scope, request.getTopicPattern());
        List<TrackedGroup> groups = request.hasGroup()
                ? Stream.ofNullable(table.groups.get(request.getGroup())).toList()
                : table.groups.values().stream()
                        .filter(group -> group.hasTransactions || group.writesOutput || !request.getTransactionalOnly())
                        .filter(group -> query.selector().test(group.getName()))
                        .toList();
        if (local && response.getRequiredPageCountsCount() > 0) {
            // The pages that follow must not get log starts from before the command.
            table.getPartitions().stream().filter(scope::includesPartition).forEach(getOffsets()::findLogStart);
        }
        if (!local) {
            response.addCopyReadersBuilder()
                    .setSite(scope.site())
                    .addAllGroups(groups.stream()
                            .filter(group -> hasRunInCopy(group, peerSite))
                            .map(Group::getName)
                            .toList());
        }
        if (request.hasGroupPattern() && table.hasRefusedGroups()) {
            describeRefusedGroups(request, response);
        }
        for (TrackedGroup group : groups) {
            if (!scope.includesGroup(group.getName()) || group.rehearsal || UnusedGroups.isDeletedEverywhere(group)) {
                continue;
            }
            if (request.getIncludeMembers() && hasVisibleMembers(group, peerSite)) {
                response.addGroupsBuilder()
                        .setSite(scope.site())
                        .setGroup(group.getName())
                        .setActive(true);
            }
            if ((group.getPositionCount() == 0 && !group.isShareGroup()) || !(local || isVisibleTo(group, peerSite))) {
                if (request.getIncludeUndescribed()
                        && (group.getPositionCount() > 0
                                || group.exceededSizeLimit != null
                                || !group.readLocalFacts().memberTopics.isEmpty())) {
                    response.addGroupsBuilder().setSite(scope.site()).setGroup(group.getName());
                }
                continue;
            }
            try {
                response.addGroups(describeGroup(group, query, declarations));
            } catch (RuntimeException e) {
                LOG.error("Cannot describe group {} to site {}", group.getName(), peerSite, e);
                addFailure(group.getName(), response);
            }
        }
    }

    /** Adds the shard and its awaited groups to {@code response}, unless it has yet to learn of one of {@code copies}. */
    void describeRefills(Map<String, String> copies, PositionsResponse.Builder response) {
        MirrorScope scope = table.getScope();
        boolean complete = true;
        for (Map.Entry<String, String> copy : copies.entrySet()) {
            MirrorScope.Topic topic = scope.topics().get(copy.getKey());
            if (topic == null || !topic.localId().toString().equals(copy.getValue())) {
                complete = false;
                continue;
            }
            IntStream.range(0, topic.partitionCount())
                    .mapToObj(index -> table.getPositions(new TopicPartition(copy.getKey(), index)))
                    .flatMap(List::stream)
                    .filter(this::checkFormerOffset)
                    .map(TrackedPosition::getGroupName)
                    .distinct()
                    .forEach(group -> response.addGroupsBuilder()
                            .setSite(scope.site())
                            .setGroup(group)
                            .addMissingTopics(copy.getKey()));
        }
        if (complete) {
            response.addShards(context.session().getShard().index());
        }
    }

    /** Returns whether {@code target} may learn of {@code group}. The topics of a share group are unknown. */
    static boolean exportsGroup(TrackedGroup group, String target) {
        MirrorScope scope = group.owner.getScope();
        Stream<String> names = group.isShareGroup()
                ? scope.topics().keySet().stream()
                : group.listTracked().stream().map(position -> position.partition.topic());
        return names.map(scope.topics()::get)
                .anyMatch(topic -> topic != null && topic.targets().contains(target));
    }

    /** The shard does not know the names that it has refused, so it confirms neither that a group is new nor a pattern's matches. */
    private void describeRefusedGroups(PositionsRequest request, PositionsResponse.Builder response) {
        Set<String> names = GroupMatcher.listNamedGroups(request.getGroupPattern());
        if (names.isEmpty()) {
            addFailure(request.getGroupPattern(), response);
        } else if (request.getIncludeUndescribed()) {
            names.stream()
                    .filter(name -> context.session().getShard().containsGroup(name) && !table.groups.containsKey(name))
                    .forEach(name -> response.addGroupsBuilder()
                            .setSite(table.getScope().site())
                            .setGroup(name));
        }
    }

    private void addFailure(String name, PositionsResponse.Builder response) {
        // A command of an earlier release takes a pending lookup for no success either.
        response.addGroupsBuilder()
                .setSite(table.getScope().site())
                .setGroup(name)
                .setFailed(true)
                .setLookupPending(true);
    }

    private GroupSummary describeGroup(TrackedGroup group, ShardEngine.GroupQuery query, Declarations declarations) {
        GroupReading reading = new GroupReading(
                group,
                query.catalog(),
                view,
                getOffsets(),
                declarations.findDeclaration(group.getName()).orElse(null));
        long queryStartNanos = table.clock.getNanoTime()
                - TimeUnit.MILLISECONDS.toNanos(query.request().getQueryAgeMs());
        boolean local = query.peerSite().equals(table.getScope().site());
        if (local) {
            describePassedRecords(reading);
            reading.summary.addAllLiveSources(liveSources);
        } else {
            reading.summary.setRelayingMs(exports.stream()
                    .filter(export -> export.sendsGroup(query.peerSite(), group.getName()))
                    .mapToLong(TableExport::getRelayingMs)
                    .findFirst()
                    .orElse(0));
        }
        return local
                ? new TargetDescriber(reading, summary.inexactCommits, queryStartNanos)
                        .describeGroup(findAgesMs(group), query.request().hasGroup())
                : new SourceDescriber(reading, query.peerSite())
                        .describeGroup(query.request().getSeededTopicsList());
    }

    /** An incident does not tell which records the copy has passed, so it concerns every group that reads the partition. */
    private void describePassedRecords(GroupReading reading) {
        IncidentLedger incidents = context.session().getContext().problems().getIncidents();
        reading.summary.setLookupPending(reading.summary.getLookupPending() || !incidents.isLoaded());
        if (incidents.hasOpenIncidents()) {
            Stream.concat(
                            reading.rows.stream().map(GroupReading.Row::getPartition),
                            reading.listResetPolicyPartitions().stream())
                    .filter(partition -> !reading.isUnread(partition.topic())
                            && Incident.PASSED_RECORDS_KINDS.stream()
                                    .anyMatch(kind ->
                                            incidents.findOpenIncident(Incident.toKey(kind, partition.toString()))
                                                    != null))
                    .map(TopicPartition::topic)
                    .distinct()
                    .sorted()
                    .forEach(reading.summary::addPassedRecordTopics);
        }
    }

    private OffsetTranslator getOffsets() {
        return context.session().getContext().offsets();
    }

    /** Returns the checkpoint age of {@code group} by source site. The pending positions of other groups do not count. */
    private Map<String, Long> findAgesMs(TrackedGroup group) {
        Map<String, Long> agesMs = new HashMap<>();
        for (String site : table.getScope().configuredSites()) {
            Long shardNanos = context.importProgress().getTranslatedNanos(site);
            if (shardNanos != null) {
                Map<TrackedPosition, Long> pendingNanos = summary.getFigures(site).pendingSinceNanos;
                long translatedNanos = group.listTracked().stream()
                        .map(position -> Math.min(
                                pendingNanos.getOrDefault(position, Long.MAX_VALUE),
                                importer.getDiscardedNanos(site, position)))
                        .reduce(shardNanos, Math::min);
                agesMs.put(site, TimeUnit.NANOSECONDS.toMillis(table.clock.getNanoTime() - translatedNanos));
            }
        }
        return agesMs;
    }

    /** Returns whether {@code group} has members, or a commit that no translation has replaced, in a copy of {@code origin}. */
    private boolean hasRunInCopy(TrackedGroup group, String origin) {
        String prefix = OriginPartition.getRemoteTopicName(origin, "");
        Set<String> memberTopics = group.readLocalFacts().memberTopics;
        return group.listTracked().stream()
                .filter(position -> position.partition.topic().startsWith(prefix))
                .map(TrackedPosition::readPosition)
                .filter(position -> group.isIncluded() || !position.checkpoints.isEmpty())
                .anyMatch(position -> memberTopics.contains(position.partition.topic())
                        || position.hasOwnCommit()
                        || (!position.hasTranslation()
                                && position.listCheckpoints(table.getScope().site()).stream()
                                        .anyMatch(own -> !own.version().seed())));
    }

    private boolean hasVisibleMembers(TrackedGroup group, String peerSite) {
        return group.readLocalFacts().memberTopics.stream()
                .anyMatch(topic -> table.getScope().findExportedOrigin(new TopicPartition(topic, 0), peerSite) != null);
    }

    /** A site still has the checkpoints that it received before their topic was deleted or excluded. */
    private boolean isVisibleTo(TrackedGroup group, String peerSite) {
        MirrorScope scope = table.getScope();
        return exportsGroup(group, peerSite)
                || group.readPositions().stream()
                        .anyMatch(position -> !position.checkpoints.isEmpty()
                                && !scope.topics().containsKey(position.partition.topic())
                                && scope.config().hasFlow(scope.site(), peerSite, position.partition.topic()));
    }

    /**
     * Returns whether a consumer's memory or the broker may hold an offset of the deleted copy. Kafka accepts a commit of one,
     * which this method then lets a translation replace.
     */
    private boolean checkFormerOffset(TrackedPosition tracked) {
        Position position = tracked.readPosition();
        boolean active = OffsetPlanner.isActive(tracked.group, tracked.index, view.select(tracked));
        long offset = position.getCommittedOffset();
        long endOffset = offset <= 0
                ? 0
                : getOffsets().findLogEnd(position.partition, table.clock.getNanoTime() - MAX_LOG_END_AGE_NANOS);
        if (offset <= endOffset) {
            return active && !position.hasOwnCommit();
        }
        Checkpoint own = position.findConvertedCheckpoint(table.getScope().site());
        if (endOffset >= 0
                && !active
                && position.hasOwnCommit()
                && (own == null || !own.progress().exact())) {
            table.applyEvent(tracked.group, new GroupEvent.CommitOutdated(position.partition));
        }
        return true;
    }
}
