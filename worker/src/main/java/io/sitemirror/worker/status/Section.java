package io.sitemirror.worker.status;

import java.util.List;

/** A part of a report, which the terminal and the status page both display. The {@code table} may have no rows. */
public record Section(String title, List<String> lines, Table table) {
    public Section(String title, List<String> lines) {
        this(title, lines, new Table(List.of(), List.of()));
    }
}
