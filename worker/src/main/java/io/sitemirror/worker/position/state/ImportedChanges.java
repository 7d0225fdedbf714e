package io.sitemirror.worker.position.state;

import java.util.LinkedHashSet;
import java.util.Set;

/** The positions whose checkpoints of other sites changed between two exports. They are collected only while an export relays them. */
public final class ImportedChanges {
    private Set<PositionState> collected = new LinkedHashSet<>();
    private Set<PositionState> published = Set.of();
    private boolean requested;
    private boolean collecting;

    void addPosition(PositionState position) {
        if (collecting) {
            collected.add(position);
        }
    }

    /** Must precede the calls of {@link #requestPositions} for one export. */
    public void startExport() {
        published = collected.isEmpty() ? Set.of() : collected;
        collected = collected.isEmpty() ? collected : new LinkedHashSet<>();
        collecting = requested;
        requested = false;
    }

    /** Returns the changes since the previous export, and collects those until the next one. */
    public Set<PositionState> requestPositions() {
        requested = true;
        collecting = true;
        return published;
    }
}
