package io.sitemirror.testbed.bench;

import io.sitemirror.testbed.checker.HistoryChecker;
import io.sitemirror.testbed.checker.OutageLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Follows a file to which an external fault injector appends lines of the form {@code begin|end link|site SITE}. */
final class OutageFile {
    private static final Pattern LINE = Pattern.compile("\\uFEFF?(begin|end)\\s+(link|site)\\s+(\\S+)");

    private final Path file;
    private final HistoryChecker checker;
    private int appliedLineCount;

    OutageFile(Path file, HistoryChecker checker) {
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
            throw new IllegalArgumentException(
                    file + ":" + (appliedLineCount + 1) + ": expected 'begin|end link|site SITE' with a site of "
                            + checker.getSites() + ", found '" + line + "'");
        }
        OutageLog.Kind kind = OutageLog.Kind.valueOf(matcher.group(2).toUpperCase(Locale.ROOT));
        if (matcher.group(1).equals("begin")) {
            checker.beginOutage(kind, site, nowMs);
        } else {
            checker.endOutage(kind, site, nowMs);
        }
    }
}
