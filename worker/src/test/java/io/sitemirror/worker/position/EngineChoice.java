package io.sitemirror.worker.position;

import io.sitemirror.testing.KnownBug;
import io.sitemirror.worker.position.engine.ShardEngine;
import io.sitemirror.worker.position.shell.MachineEngine;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The decision core of simulated workers. The system property {@code simulation.engine} names the default. */
enum EngineChoice {
    LEGACY,
    MACHINE,
    /** Each worker process gets either, as in a rolling upgrade with rollbacks. */
    MIXED;

    static final String PROPERTY = "simulation.engine";

    /** Test classes run one at a time in a JVM, and a simulation can start its seeds on other threads. */
    private static volatile @Nullable EngineChoice overriddenDefault;

    static EngineChoice getDefault() {
        EngineChoice overridden = overriddenDefault;
        return overridden != null
                ? overridden
                : valueOf(System.getProperty(PROPERTY, "legacy").toUpperCase(Locale.ROOT));
    }

    static void overrideDefault(@Nullable EngineChoice engine) {
        overriddenDefault = engine;
    }

    /** Returns the expected value for the default engine, where {@code deletion} has changed it. */
    static <T> T select(LegacyBehavior.Deletion deletion, T legacyValue, T machineValue) {
        return getDefault() == LEGACY ? legacyValue : machineValue;
    }

    /** Like {@link KnownBug#expectFailure} for a bug that only the legacy engine has. */
    static void expectLegacyFailure(String slug, String expectedMessage, Runnable assertion) {
        if (getDefault() == LEGACY) {
            KnownBug.expectFailure(slug, expectedMessage, assertion::run);
        } else {
            assertion.run();
        }
    }

    /** {@code incarnation} is the worker's, so that the choice takes no number from the simulation's generator. */
    ShardEngine.Factory createFactory(long incarnation) {
        return this == MACHINE || (this == MIXED && (incarnation & 1) == 0)
                ? new MachineEngine.Factory()
                : new LegacyEngine.Factory();
    }
}
