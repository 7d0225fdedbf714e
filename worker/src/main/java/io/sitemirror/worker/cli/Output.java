package io.sitemirror.worker.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sitemirror.worker.overview.GroupViews;
import io.sitemirror.worker.status.Json;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.status.Section;
import io.sitemirror.worker.status.Table;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import picocli.CommandLine.Help.Ansi;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Prints a command's report as text or JSON. Control characters in names never reach the terminal. */
final class Output {
    /** A longer cell is printed whole, but does not widen its column. */
    private static final int MAX_COLUMN_WIDTH = 80;

    @Option(names = "--json", description = "Print one JSON object.")
    private boolean json;

    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    /** Returns how many groups the report lists. */
    int getMaxGroupCount() {
        return json ? Integer.MAX_VALUE : GroupViews.MAX_LISTED_GROUP_COUNT;
    }

    /** Prints {@code report} if JSON was requested, and runs {@code printText} otherwise. */
    void printReport(Object report, Runnable printText) {
        showProgress("");
        if (json) {
            command.commandLine()
                    .getOut()
                    .println(ProblemRegistry.CONTROL_CHARACTER
                            .matcher(new String(Json.encode(report), UTF_8))
                            .replaceAll(match ->
                                    "\\\\u%04x".formatted((int) match.group().charAt(0))));
        } else {
            printText.run();
        }
    }

    void printLine(String line) {
        command.commandLine().getOut().println(ProblemRegistry.escapeControlCharacters(line));
    }

    /** Prints {@code table} after an empty line, unless it has no rows. */
    void printTable(Table table) {
        if (table.rows().isEmpty()) {
            return;
        }
        List<List<String>> lines = Stream.concat(
                        Stream.of(table.headings().stream()
                                .map(heading -> heading.toUpperCase(Locale.ROOT))
                                .toList()),
                        table.rows().stream())
                .toList();
        int[] widths = IntStream.range(0, table.headings().size())
                .map(column -> lines.stream()
                        .mapToInt(cells -> cells.get(column).length())
                        .filter(length -> length <= MAX_COLUMN_WIDTH)
                        .max()
                        .orElse(0))
                .toArray();
        printLine("");
        lines.forEach(cells -> printLine(IntStream.range(0, widths.length)
                .mapToObj(column -> StringUtils.rightPad(cells.get(column), widths[column]))
                .collect(Collectors.joining("  "))
                .stripTrailing()));
    }

    void printSections(List<Section> sections) {
        for (int index = 0; index < sections.size(); index++) {
            Section section = sections.get(index);
            if (index > 0) {
                printLine("");
            }
            printLine(section.title());
            section.lines().forEach(line -> printLine("  " + line));
            printTable(section.table());
        }
    }

    /** Replaces the progress line, on a terminal only. */
    void showProgress(String text) {
        if (Ansi.AUTO.enabled()) {
            command.commandLine()
                    .getErr()
                    .append("\r\033[K")
                    .append(ProblemRegistry.escapeControlCharacters(text))
                    .flush();
        }
    }
}
