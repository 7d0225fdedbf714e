package io.sitemirror.worker.position.core;

import java.util.Comparator;
import java.util.List;
import java.util.Set;

/**
 * What a start of a group at this site would do, and the operator's next action.
 *
 * @param findings in the order of their actions
 */
public record Verdict(List<Finding> findings) {
    /** The next action. The first that any finding has applies. */
    public enum Action {
        /** Stop the group at the named site. */
        STOP,
        /** Choose a site with {@code failover --to}. */
        RESOLVE,
        /** Wait; the cause ends by itself. */
        WAIT,
        /** Name the topics that the group reads, with {@code --topics} or {@code groups.subscriptions}. */
        DECLARE,
        /** Use {@code failover --consistent}. */
        REWIND,
        /** Records may be skipped. Reset the group, or accept the cause by name. */
        DECIDE,
        /** Start. No record is skipped, but some may be repeated. */
        START_WITH_REPEATS,
        /** Start. No record is skipped or repeated. */
        START
    }

    /** Why a start is not known to be exact. */
    public enum Cause {
        ACTIVE_AT_SOURCE(Action.STOP),
        /** Members or commits at this site keep a translation from being written. */
        ACTIVE_AT_TARGET(Action.STOP),
        CONFLICT(Action.RESOLVE),
        /** The group was deleted at some site, or this site is its owner. */
        MOVE_UNCONFIRMED(Action.RESOLVE),
        CHECKPOINT_PENDING(Action.WAIT),
        COPY_BEHIND(Action.WAIT),
        /** Nothing shows that the group's subscription matches the topic's name at this site. */
        SUBSCRIPTION_UNKNOWN(Action.DECLARE),
        /** The group's transactions may have output that only an unreachable site holds. */
        OUTPUT_STRANDED(Action.REWIND),
        NO_POSITION(Action.DECIDE),
        NOT_MIRRORED(Action.DECIDE),
        /** The declared subscription omits a topic in which the group has committed. */
        TOPIC_NOT_DECLARED(Action.DECIDE),
        RECORDS_DELETED(Action.DECIDE),
        DIVERGED(Action.DECIDE),
        STATEFUL_STREAMS(Action.DECIDE),
        SOURCE_UNREACHABLE(Action.START_WITH_REPEATS),
        INEXACT(Action.START_WITH_REPEATS),
        /** A rewind is below what another site has processed. */
        REWOUND(Action.START_WITH_REPEATS),
        SEEDED(Action.START_WITH_REPEATS);

        private final Action action;

        Cause(Action action) {
            this.action = action;
        }

        public Action getAction() {
            return action;
        }
    }

    /** A {@code cause} that concerns {@code subject}: a local topic, a site, or the empty string for the whole group. */
    public record Finding(Cause cause, String subject) {}

    public Verdict {
        findings = findings.stream()
                .distinct()
                .sorted(Comparator.comparing(Finding::cause).thenComparing(Finding::subject))
                .toList();
    }

    public Action getAction() {
        return findings.isEmpty() ? Action.START : findings.get(0).cause().getAction();
    }

    /** Returns whether the group may start. Only causes that need a decision can be {@code accepted}. */
    public boolean isSuccess(Set<Cause> accepted) {
        return findings.stream().map(Finding::cause).allMatch(cause -> switch (cause.getAction()) {
            case STOP, RESOLVE, WAIT -> false;
            case DECLARE, REWIND, DECIDE -> accepted.contains(cause);
            case START_WITH_REPEATS, START -> true;
        });
    }
}
