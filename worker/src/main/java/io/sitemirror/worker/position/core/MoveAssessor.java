package io.sitemirror.worker.position.core;

import io.sitemirror.worker.offsetsync.LocalPosition;
import io.sitemirror.worker.offsetsync.OriginGap;
import io.sitemirror.worker.position.core.Position.Flag;
import io.sitemirror.worker.position.model.TranslationState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Derives a {@link Verdict} from the plans of a group's positions. Whatever lacks evidence is a finding. */
public final class MoveAssessor {
    /**
     * What another site has answered about the group. A site without an entry is unreachable.
     *
     * @param imported whether this site has imported all that the other had committed when the command started
     * @param unmirroredTopics the topics with records that the group reads there, and that are not mirrored to this site
     */
    public record SiteReport(boolean active, boolean imported, List<String> unmirroredTopics) {}

    /**
     * The evidence from outside the group's own state.
     *
     * @param otherSites all configured sites but this one
     * @param completeUntilMs see {@link PipelineHistory}
     */
    public record Evidence(
            Set<String> otherSites, Map<String, SiteReport> reports, Map<String, Long> completeUntilMs) {}

    private final Group group;
    private final CatalogView catalog;
    private final Evidence evidence;
    private final List<Verdict.Finding> findings = new ArrayList<>();

    private MoveAssessor(Group group, CatalogView catalog, Evidence evidence) {
        this.group = group;
        this.catalog = catalog;
        this.evidence = evidence;
    }

    /** Assesses a start of {@code group} at this site. {@code logs} returns the view of each position's index. */
    public static Verdict assessMove(
            Group group, Function<Integer, LogView> logs, CatalogView catalog, Evidence evidence) {
        MoveAssessor assessor = new MoveAssessor(group, catalog, evidence);
        assessor.assessSites();
        List<Position> positions = group.readPositions();
        positions.forEach(
                position -> assessor.assessPosition(position, logs.apply(group.findIndex(position.partition))));
        assessor.assessSubscription(positions);
        return new Verdict(assessor.findings);
    }

    /**
     * Returns the offsets for {@code rehearse}, which commits them for a group that is never mirrored, or null while one is
     * not known. A site where the group runs keeps its own.
     */
    public static @Nullable Map<TopicPartition, Long> planRehearsal(Group group, Function<Integer, LogView> logs) {
        Map<TopicPartition, Long> offsets = new HashMap<>();
        for (Position position : group.readPositions()) {
            int index = group.findIndex(position.partition);
            OffsetPlan plan = OffsetPlanner.planOffset(group, index, logs.apply(index));
            if (plan.getState() == TranslationState.PENDING) {
                return null;
            } else if (plan instanceof OffsetPlan.Commit commit) {
                offsets.put(position.partition, commit.translation().local().offset());
            } else if (position.hasOffset() && !(plan instanceof OffsetPlan.Delete)) {
                offsets.put(position.partition, position.offset);
            }
        }
        return offsets;
    }

    private void assessSites() {
        for (String site : evidence.otherSites()) {
            SiteReport report = evidence.reports().get(site);
            addFinding(report == null, Verdict.Cause.SOURCE_UNREACHABLE, site);
            if (report != null) {
                addFinding(report.active(), Verdict.Cause.ACTIVE_AT_SOURCE, site);
                addFinding(!report.imported(), Verdict.Cause.CHECKPOINT_PENDING, site);
                report.unmirroredTopics().forEach(topic -> addFinding(true, Verdict.Cause.NOT_MIRRORED, topic));
            }
        }
        addFinding(!group.settings.included(), Verdict.Cause.NOT_MIRRORED, "");
        addFinding(group.facts.hasPendingDeletion(), Verdict.Cause.MOVE_UNCONFIRMED, "");
        addFinding(
                group.facts.traits().contains(GroupFacts.Trait.STATEFUL_STREAMS), Verdict.Cause.STATEFUL_STREAMS, "");
        addFinding(group.facts.activeUntilMs() == 0, Verdict.Cause.NO_POSITION, "");
    }

    private void assessPosition(Position position, LogView log) {
        String topic = position.partition.topic();
        int index = group.findIndex(position.partition);
        OffsetPlan plan = OffsetPlanner.planOffset(group, index, log);
        Selection selection = Selection.of(position.listVersions(), group.settings);
        addFinding(selection.isConflict(), Verdict.Cause.CONFLICT, topic);
        if (PipelineHistory.mayLackOutput(group, position, evidence.completeUntilMs())) {
            boolean arrives = evidence.reports().keySet().containsAll(evidence.otherSites());
            addFinding(true, arrives ? Verdict.Cause.COPY_BEHIND : Verdict.Cause.OUTPUT_STRANDED, topic);
        }
        if (plan instanceof OffsetPlan.Wait && plan.getState() == TranslationState.ACTIVE) {
            assessRunningGroup(position, log);
        } else if (!(plan instanceof OffsetPlan.Keep keep)) {
            addFinding(true, Verdict.Cause.CHECKPOINT_PENDING, topic);
        } else if (keep.translation() != null) {
            assessTranslation(position, keep.translation(), log);
        } else {
            assessUntranslatedPosition(position, selection, keep.state(), log);
        }
    }

    /** Further instances may join a group whose offset is the one that it would get. */
    private void assessRunningGroup(Position position, LogView log) {
        Translation translation = new CheckpointSelector(group, position, log).selectTranslation();
        String topic = position.partition.topic();
        if (translation == null) {
            addFinding(true, Verdict.Cause.CHECKPOINT_PENDING, topic);
        } else if (translation.local().offset() == position.getCommittedOffset()) {
            assessTranslation(position, translation, log);
        } else {
            addFinding(true, Verdict.Cause.ACTIVE_AT_TARGET, topic);
        }
    }

    private void assessUntranslatedPosition(
            Position position, Selection selection, TranslationState state, LogView log) {
        String topic = position.partition.topic();
        if (state == TranslationState.LOCAL && position.hasOffset()) {
            Checkpoint own = position.findConvertedCheckpoint(group.settings.site());
            boolean behind = own != null
                    && !selection.isIndependent()
                    && position.listCheckpoints(selection.winners()).stream()
                            .anyMatch(other -> position.lineage.lacksRewind(other.getLineage())
                                    || (!log.hasReached(own.progress(), other.progress())
                                            && log.hasReached(other.progress(), own.progress())));
            addFinding(
                    behind && group.settings.site().equals(group.settings.owner()), Verdict.Cause.MOVE_UNCONFIRMED, "");
            addFinding(own == null, Verdict.Cause.CHECKPOINT_PENDING, topic);
            assessLogStart(position, log);
            addFinding(own != null && isRewound(position, own, log), Verdict.Cause.REWOUND, topic);
        } else if (state == TranslationState.NO_PARTITION) {
            boolean arrives = evidence.reports().keySet().stream().anyMatch(site -> topic.startsWith(site + "."));
            addFinding(true, arrives ? Verdict.Cause.COPY_BEHIND : Verdict.Cause.NO_POSITION, topic);
        } else if (position.hasOffset()) {
            // No known checkpoint accounts for the offset.
            addFinding(
                    !position.listVersions().isEmpty() && state == TranslationState.NONE,
                    Verdict.Cause.NO_POSITION,
                    topic);
            addFinding(true, Verdict.Cause.INEXACT, topic);
            assessLogStart(position, log);
        } else {
            addFinding(!position.listVersions().isEmpty(), Verdict.Cause.NO_POSITION, topic);
        }
    }

    private void assessTranslation(Position position, Translation translation, LogView log) {
        String topic = position.partition.topic();
        Checkpoint checkpoint = translation.checkpoint();
        boolean seed = translation.getState() == TranslationState.SEEDED;
        addFinding(seed, Verdict.Cause.SEEDED, topic);
        switch (translation.local().kind()) {
            case CLAMPED, UNVALIDATED -> {
                TopicView view = Objects.requireNonNull(log.findTopic());
                boolean arrives = evidence.reports().containsKey(view.originSite());
                addFinding(true, arrives ? Verdict.Cause.COPY_BEHIND : Verdict.Cause.INEXACT, topic);
            }
            case RAISED -> addFinding(!position.hasFlag(Flag.SEED_SPECULATIVE), Verdict.Cause.RECORDS_DELETED, topic);
            case DIVERGED, BEFORE_GAP -> addFinding(true, Verdict.Cause.DIVERGED, topic);
            case EXACT -> assessLogStart(position, log);
        }
        if (checkpoint != null) {
            addFinding(!checkpoint.progress().exact(), Verdict.Cause.INEXACT, topic);
            addFinding(isRewound(position, checkpoint, log), Verdict.Cause.REWOUND, topic);
        }
        // A gap that follows the offset is a skip if another site holds its records.
        List<OriginGap> gaps = log.findGaps();
        addFinding(gaps == null, Verdict.Cause.CHECKPOINT_PENDING, topic);
        for (OriginGap gap : Objects.requireNonNullElse(gaps, List.<OriginGap>of())) {
            LocalPosition start = log.toLocal(gap.start());
            addFinding(start == null, Verdict.Cause.CHECKPOINT_PENDING, topic);
            addFinding(start != null && start.offset() > position.offset, Verdict.Cause.DIVERGED, topic);
        }
    }

    private void assessLogStart(Position position, LogView log) {
        long logStartOffset = log.findLogStart();
        addFinding(logStartOffset < 0, Verdict.Cause.CHECKPOINT_PENDING, position.partition.topic());
        addFinding(logStartOffset > position.offset, Verdict.Cause.RECORDS_DELETED, position.partition.topic());
    }

    private static boolean isRewound(Position position, Checkpoint current, LogView log) {
        return position.checkpoints.stream()
                .anyMatch(other -> !other.getLineage()
                                .rewinds()
                                .equals(current.getLineage().rewinds())
                        && !other.version().fallback()
                        && !log.hasReached(current.progress(), other.progress()));
    }

    private void assessSubscription(List<Position> positions) {
        Map<String, Set<String>> sitesByTopic = new TreeMap<>();
        for (Position position : positions) {
            position.checkpoints.stream()
                    .filter(checkpoint ->
                            !checkpoint.version().seed() && catalog.findTopic(position.partition.topic()) != null)
                    .forEach(checkpoint -> sitesByTopic
                            .computeIfAbsent(position.partition.topic(), unused -> new HashSet<>())
                            .add(checkpoint.getSite()));
        }
        List<String> declared = catalog.findDeclaredTopics(group.getName());
        Set<String> topics = new TreeSet<>(declared == null ? group.facts.topics() : declared);
        sitesByTopic.forEach((topic, sites) -> {
            addFinding(declared != null && !declared.contains(topic), Verdict.Cause.TOPIC_NOT_DECLARED, topic);
            addFinding(
                    declared == null && !isKnownToMatch(topic, sites, sitesByTopic.keySet()),
                    Verdict.Cause.SUBSCRIPTION_UNKNOWN,
                    topic);
        });
        Set<TopicPartition> dueSeeds = SeedSelector.selectSeeds(group, catalog).stream()
                .filter(seed -> seed.reason() != Seed.Reason.RESET_POLICY)
                .map(Seed::partition)
                .collect(Collectors.toSet());
        dueSeeds.forEach(partition -> addFinding(true, Verdict.Cause.CHECKPOINT_PENDING, partition.topic()));
        for (String name : topics) {
            TopicView topic = catalog.findTopic(name);
            for (int index = 0; topic != null && index < topic.partitionCount(); index++) {
                TopicPartition partition = new TopicPartition(name, index);
                addFinding(
                        group.findIndex(partition) < 0 && !dueSeeds.contains(partition),
                        Verdict.Cause.NO_POSITION,
                        name);
            }
        }
    }

    /** Returns whether the group, which has committed in {@code name} at {@code sites}, reads it under that name here. */
    private boolean isKnownToMatch(String name, Set<String> sites, Set<String> committedTopics) {
        TopicView topic = Objects.requireNonNull(catalog.findTopic(name));
        String site = group.settings.site();
        boolean sameName = sites.contains(site)
                || (!topic.originSite().equals(site)
                        && sites.stream().anyMatch(other -> !other.equals(topic.originSite())));
        return sameName
                || group.local.runTopics.contains(name)
                || group.facts.patterns().stream()
                        .anyMatch(pattern -> catalog.findMatchingTopics(pattern).contains(name))
                || catalog.listLocalNames(topic.originName()).stream().allMatch(committedTopics::contains);
    }

    private void addFinding(boolean applies, Verdict.Cause cause, String subject) {
        if (applies) {
            findings.add(new Verdict.Finding(cause, subject));
        }
    }
}
