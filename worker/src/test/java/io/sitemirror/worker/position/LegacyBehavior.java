package io.sitemirror.worker.position;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ConditionEvaluationResult;
import org.junit.jupiter.api.extension.ExecutionCondition;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Marks a test of a rule that only {@link LegacyEngine} has. It is skipped with any other {@link EngineChoice}. */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.METHOD, ElementType.TYPE})
@ExtendWith(LegacyBehavior.Condition.class)
@interface LegacyBehavior {
    Deletion value();

    /** The rules that the group state machine omits on purpose. journal/position-shard.md has the cost of each. */
    enum Deletion {
        /** The last active site, clock differences, final deletions and the adoption of offsets. */
        LAST_ACTIVE_SITE,
        /** Guessing the lineage of a lost translation, and regained rewinds. */
        GUESSED_LINEAGE,
        /** Translating a rewind while the store is stalled. */
        UNSTORED_REWIND,
        /** Conflicts from a second start or two disregarded translations, and inferred commit intervals. */
        INFERRED_CONFLICT,
        /** A site in {@code groups.owners} takes other sites' positions outside a conflict. */
        OWNER_FOLLOWS,
        /** Seeds as replicated checkpoints. */
        REPLICATED_SEEDS,
        /** The reports of ambiguous rewinds and unconfirmed replays. */
        AMBIGUITY_REPORTS,
        /** A stopped group's subscriptions of the last hour, and the session timing of KafkaJS. */
        SUBSCRIPTION_TIMING
    }

    /** Enables the test only with the legacy engine. */
    final class Condition implements ExecutionCondition {
        @Override
        public ConditionEvaluationResult evaluateExecutionCondition(ExtensionContext context) {
            return EngineChoice.getDefault() == EngineChoice.LEGACY
                    ? ConditionEvaluationResult.enabled("the legacy engine is selected")
                    : ConditionEvaluationResult.disabled("only the legacy engine has this rule");
        }
    }
}
