package io.sitemirror.worker.position.core;

import org.jspecify.annotations.Nullable;

/**
 * The result of {@link OffsetPlanner#planOffset}. Any result can change after {@link GroupListener#PLAN}, and after a change
 * of the local log if the {@link LogView} has returned null or a position beyond the copy.
 */
public sealed interface OffsetPlan {
    /** Returns the position's state once the plan has been carried out. */
    TranslationState getState();

    /** Returns the site of the current checkpoint, or an empty string. */
    String getSource();

    /** The broker holds the right offset, or rightly none. {@code translation} is null unless that is a translation. */
    record Keep(
            TranslationState state, String source, @Nullable Translation translation) implements OffsetPlan {
        @Override
        public TranslationState getState() {
            return state;
        }

        @Override
        public String getSource() {
            return source;
        }
    }

    /** The offset may be outdated, and must not be changed yet. */
    record Wait(Reason reason, String source) implements OffsetPlan {
        @Override
        public TranslationState getState() {
            return reason == Reason.MEMBERS || reason == Reason.ACTIVITY
                    ? TranslationState.ACTIVE
                    : TranslationState.PENDING;
        }

        @Override
        public String getSource() {
            return source;
        }
    }

    /** What ends a {@link Wait}. */
    enum Reason {
        /** An event: the members leave. */
        MEMBERS,
        /** Time: the activity timeout, or the end of an application's transaction. */
        ACTIVITY,
        /** A lookup of the {@link LogView}. */
        LOOKUP,
        /** An event: {@link GroupEvent.Stored}. */
        STORE,
        /** Time: the first import, or a source's becoming unreachable. */
        IMPORT,
        /** An event: {@link GroupEvent.ReplayChecked}. */
        REPLAY_CHECK
    }

    /** Commit {@code translation}, and apply {@link GroupEvent.TranslationConfirmed} after its marker. */
    record Commit(Translation translation) implements OffsetPlan {
        @Override
        public TranslationState getState() {
            return translation.getState();
        }

        @Override
        public String getSource() {
            return translation.getSource();
        }
    }

    /** Delete the offset, which precedes a {@code delete-group} command. */
    record Delete() implements OffsetPlan {
        @Override
        public TranslationState getState() {
            return TranslationState.NONE;
        }

        @Override
        public String getSource() {
            return "";
        }
    }

    /** Apply {@code event} and plan again. A query, which applies nothing, reports the position as pending. */
    record Prepare(GroupEvent event, String source) implements OffsetPlan {
        @Override
        public TranslationState getState() {
            return TranslationState.PENDING;
        }

        @Override
        public String getSource() {
            return source;
        }
    }
}
