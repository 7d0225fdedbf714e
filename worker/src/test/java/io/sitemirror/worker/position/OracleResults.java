package io.sitemirror.worker.position;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/** The oracles that one simulation evaluated, and the first violation of each. */
final class OracleResults {
    final Set<Oracle> evaluatedOracles = EnumSet.noneOf(Oracle.class);
    final Map<Oracle, String> violations = new EnumMap<>(Oracle.class);

    /** The episodes that have begun. */
    final List<Enum<?>> episodes = new ArrayList<>();

    private final CopyingMesh mesh;

    OracleResults(CopyingMesh mesh) {
        this.mesh = mesh;
    }

    void checkCondition(Oracle oracle, boolean satisfied, Supplier<String> description) {
        evaluatedOracles.add(oracle);
        if (!satisfied && !violations.containsKey(oracle)) {
            violations.put(
                    oracle,
                    "after %s at %.1f s: %s"
                            .formatted(episodes, mesh.simulation.getNanoTime() / 1e9, description.get()));
            mesh.traceEvent("VIOLATION of {} {}", oracle, violations.get(oracle));
        }
    }
}
