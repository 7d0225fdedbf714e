package io.sitemirror.testbed.bench;

import io.sitemirror.testbed.checker.HistoryChecker;
import io.sitemirror.testbed.checker.OutageLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Follows a file to which an external fault injector appends lines of the form {@code begin|end link|site|PHASE SITE}. */
final class OutageFile {
    private static final Pattern LINE = Pattern.compile("\\uFEFF?(begin|end)\\s+(link|site|"
            + Stream.of(Failure.Phase.values()).map(Failure.Phase::toString).collect(Collectors.joining("|"))
            + ")\\s+(\\S+)(?:\\s+(\\d{1,9}))?");

    private final Path file;
    private final HistoryChecker checker;
    private final Consumer<Failure> onFailure;
    private final List<Failure> failures = new ArrayList<>();
    private int appliedLineCount;

    OutageFile(Path file, HistoryChecker checker, Consumer<Failure> onFailure) {
        this.onFailure = onFailure;
        this.file = file;
        this.checker = checker;
    }

    /** Passes the complete lines that were appended since the last call to the checker, as events at {@code nowMs}. */
    void applyNewLines(int nowMs) {
        try {
            String[] lines = (Files.exists(file) ? Files.readString(file) : "").split("\n", -1);
            for (; appliedLineCount < lines.length - 1; appliedLineCount++) {
                if (!lines[appliedLineCount].isBlank()) {
                    applyLine(lines[appliedLineCount].strip(), nowMs);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot read " + file, e);
        }
    }

    private void applyLine(String line, int nowMs) {
        Matcher matcher = LINE.matcher(line.toLowerCase(Locale.ROOT));
        int site = matcher.matches() ? checker.getSites().indexOf(matcher.group(3)) : -1;
        if (site < 0) {
            throw createSyntaxError("'begin|end link|site|PHASE SITE' with a site of " + checker.getSites(), line);
        }
        boolean begin = matcher.group(1).equals("begin");
        String name = matcher.group(2).toUpperCase(Locale.ROOT);
        if (name.equals("LINK") || name.equals("SITE")) {
            if (begin) {
                checker.beginOutage(OutageLog.Kind.valueOf(name), site, nowMs);
            } else {
                checker.endOutage(OutageLog.Kind.valueOf(name), site, nowMs);
            }
            return;
        }
        Failure.Phase phase = Failure.Phase.valueOf(name);
        if (!begin) {
            failures.stream()
                    .filter(failure -> failure.phase() == phase && failure.site() == site)
                    .forEach(failure -> failure.repair().complete(true));
        } else if (phase.hasFailover() && matcher.group(4) == null) {
            throw createSyntaxError("'begin " + phase + " SITE BROKER_ID'", line);
        } else {
            Failure failure = new Failure(phase, site, phase.hasFailover() ? Integer.parseInt(matcher.group(4)) : -1);
            failures.add(failure);
            onFailure.accept(failure);
        }
    }

    private IllegalArgumentException createSyntaxError(String expected, String line) {
        return new IllegalArgumentException(
                file + ":" + (appliedLineCount + 1) + ": expected " + expected + ", found '" + line + "'");
    }
}
