package io.sitemirror.worker.position;

import io.sitemirror.worker.position.engine.ShardEngine;
import io.sitemirror.worker.position.shell.GroupPolicy;
import io.sitemirror.worker.position.shell.MachineEngine;
import java.util.Locale;

/** The decision core of simulated workers. The system property {@code simulation.engine} names the default. */
enum EngineChoice {
    LEGACY,
    MACHINE,
    /** Each worker process gets either, as in a rolling upgrade with rollbacks. */
    MIXED;

    /** The scenarios commit arbitrary metadata, as a group does for which an operator has allowed that. */
    private static final GroupPolicy POLICY = new GroupPolicy() {
        @Override
        public boolean copiesAnyMetadata(String group) {
            return true;
        }
    };

    static EngineChoice getDefault() {
        return valueOf(System.getProperty("simulation.engine", "legacy").toUpperCase(Locale.ROOT));
    }

    /** {@code incarnation} is the worker's, so that the choice takes no number from the simulation's generator. */
    ShardEngine.Factory createFactory(long incarnation) {
        return this == MACHINE || (this == MIXED && (incarnation & 1) == 0)
                ? new MachineEngine.Factory(POLICY)
                : new LegacyEngine.Factory();
    }
}
