package io.sitemirror.worker.position.query;

import io.sitemirror.worker.position.query.FailoverReport.State;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.List;

/** Everything that keeps a group's start at a site from being exact. The first of the {@code findings} determines the state. */
public record Verdict(List<Finding> findings) {
    /** Why a start is not known to be exact, in the order of the states. A {@code %s} stands for the finding's subjects. */
    public enum Cause {
        SHARE_GROUP(State.SHARE_GROUP, "Share groups are not mirrored. Set its start offsets here."),
        CONFLICT(
                State.CONFLICT,
                "It consumes independently at %s. Stop it at all sites but one, and run 'sitemirror failover --to' that site; with --from, a conflict that involves a third site is left unchanged."),
        CONFLICT_WOULD_SKIP(
                State.CONFLICT,
                "It consumes independently at several sites, and may have started here beyond its position at %s, so the records between the two may be unprocessed. Move it there, or end the conflict with 'sitemirror reset-offsets'. To keep the target's position, run 'sitemirror failover --accept conflict'."),
        ACTIVE_AT_SOURCE(State.ACTIVE_AT_SOURCE, "It has members or recent commits at %s. Stop it there."),
        REJECTED(State.REJECTED, "The brokers refuse its positions. Correct the cause that 'sitemirror status' names."),
        NEVER_COMMITTED(
                State.NO_POSITION, "No site has an offset of it. Set its offsets, or let its reset policy decide."),
        RECORDS_IN_TRANSIT(State.COPY_BEHIND, "The target lacks records that it has processed in %s. Wait."),
        TOPIC_IN_TRANSIT(
                State.COPY_BEHIND, "The target does not have %s. Wait, and check the flow with 'sitemirror status'."),
        COPY_FILLING(
                State.COPY_BEHIND,
                "Another site has more records of %s, which their origin no longer serves. Wait until they are copied. If 'sitemirror status' shows that they are not, accept would_skip."),
        OUTPUT_IN_TRANSIT(
                State.COPY_BEHIND,
                "The target may lack what it has written at %s. Wait until 'sitemirror status' shows no lag from there. An open transaction in any mirrored topic of that site (origin_transactions_open) also holds the move, even without lag: end it, or accept output_stranded if it is in none of the job's output topics."),
        CHECKPOINT_PENDING(State.CHECKPOINT_PENDING, "Its last commits are not yet known to be translated. Wait."),
        NOT_DESCRIBED(
                State.CHECKPOINT_PENDING,
                "No running worker has described it. Wait, or see 'sitemirror status' and the workers' logs."),
        SEEDS_DUE(
                State.CHECKPOINT_PENDING,
                "It has no offset in some partitions of the declared %s. 'sitemirror failover' and the start gate give those their log start."),
        ACTIVE_AT_TARGET(
                State.ACTIVE_AT_TARGET,
                "Members or recent commits at the target prevent a translation. Stop it there, or wait for their timeout."),
        STATEFUL_STREAMS(
                State.STATEFUL_STREAMS,
                "The state of this Kafka Streams application does not move. Reset it, or declare it stateless in groups.subscriptions."),
        POSITION_RAISED(
                State.WOULD_SKIP,
                "The target has deleted records that it has not processed. Let it catch up at its source."),
        OFFSET_BELOW_LOG_START(
                State.WOULD_SKIP, "An offset is below the target's log start. Let it catch up at its source."),
        TOPIC_MISSED(
                State.WOULD_SKIP,
                "Its subscription would miss %s. Subscribe with a pattern that matches the topic of every site."),
        DELETED_TOPIC_UNFINISHED(
                State.WOULD_SKIP,
                "Only another site still has unread records of the deleted or truncated %s. Let it read them there first."),
        FOREIGN_RECORDS_UNREAD(
                State.WOULD_SKIP,
                "Only its source has the unread records that an application wrote to %s. Stop that application, and let the group read them there first. To give them up, run 'sitemirror acknowledge' there."),
        NEW_TOPIC_RAISED(
                State.WOULD_SKIP,
                "The target lacks the first records of the new %s. If its pattern matches them, let it read them at its source first. Otherwise declare its topics."),
        TOPOLOGY_OUTDATED(
                State.WOULD_SKIP,
                "The brokers keep its former Streams topology, which lacks %s. Start it here once with group.protocol=classic, which discards that topology and keeps the offsets."),
        PARTLY_MIRRORED(
                State.PARTLY_MIRRORED,
                "Some of its topics or positions are not mirrored to the target. Mirror them, or set its offsets in them here."),
        OFFSETS_REMOVED(
                State.NO_POSITION,
                "It has no offset at the target. 'sitemirror failover' restores deleted ones; otherwise set them."),
        TOPIC_WITHOUT_OFFSET(State.NO_POSITION, "It cannot get an offset in all of %s. Set its offsets there."),
        DECLARATION_UNMATCHED(
                State.NO_POSITION, "Its declared topics match no mirrored topic. Use their names at the origin."),
        CONFLICT_RESOLVED(
                State.CONFLICT_RESOLVED,
                "The command has chosen the target's position. Check it with 'sitemirror positions', and start."),
        DIVERGED(
                State.DIVERGED,
                "The sites hold different records after its position. Check it with 'sitemirror positions', and reset it or start."),
        RECORDS_PASSED(
                State.DIVERGED,
                "The target's copy of %s has passed records that another site may hold; 'sitemirror status' names it. Let the group read them there. To give them up, run 'sitemirror acknowledge' here."),
        OUTPUT_STRANDED(
                State.OUTPUT_STRANDED,
                "The target may lack what it has written at %s, and it would not process those inputs again. Run 'sitemirror failover --consistent'."),
        SUBSCRIPTION_UNKNOWN(
                State.SUBSCRIPTION_UNKNOWN,
                "Brokers cannot confirm what it would read of %1$s. If it reads these topics from every site, add --topics '%2$s' to 'sitemirror failover', or topics=%3$s to the start gate, or list it in groups.subscriptions."),
        SOURCE_UNREACHABLE(
                State.SOURCE_UNREACHABLE,
                "It can start, and repeats what it processed at %s after its last checkpoint."),
        INEXACT(State.INEXACT, "Its position may precede its last commit. It can start, and may repeat records."),
        DELETION_UNDONE(
                State.INEXACT,
                "It was deleted where it last ran, and starts at its old offsets or before them. To restart it from its reset policy, run 'sitemirror delete-group'."),
        OFFSETS_PROTECTED(
                State.INEXACT,
                "As its owner or the origin of a one-way flow, the target keeps its own offsets. To continue from the other site's, run 'sitemirror failover'."),
        REWOUND(
                State.REWOUND,
                "A rewind is below what it has processed at another site. It can start, and repeats those records."),
        SEEDED(
                State.SEEDED,
                "A partition with records has no commit. It can start, and may receive records older than itself.");

        private final State state;
        private final String template;

        Cause(State state, String template) {
            this.state = state;
            this.template = template;
        }

        public State getState() {
            return state;
        }
    }

    /** A {@code cause} that concerns {@code subjects}: sites, topics by their names at the target, or none. The {@code declaration} is the topic pattern that would end it, or empty. */
    public record Finding(Cause cause, List<String> subjects, String declaration) {
        /** Returns the cause and the next action, as sentences about a group that the reader knows. */
        public String describe() {
            return cause.template.formatted(
                    String.join(", ", subjects), declaration, URLEncoder.encode(declaration, StandardCharsets.UTF_8));
        }
    }

    public Verdict {
        findings =
                findings.stream().sorted(Comparator.comparing(Finding::cause)).toList();
    }

    public State getState() {
        return findings.isEmpty() ? State.READY : findings.get(0).cause().getState();
    }

    Action getAction() {
        return findings.stream()
                .map(finding -> finding.cause().getState().getAction())
                .min(Comparator.naturalOrder())
                .orElse(Action.START);
    }

    boolean hasCause(Cause cause) {
        return findings.stream().anyMatch(finding -> finding.cause() == cause);
    }

    List<String> listSubjects(Cause cause) {
        return findings.stream()
                .filter(finding -> finding.cause() == cause)
                .flatMap(finding -> finding.subjects().stream())
                .toList();
    }
}
