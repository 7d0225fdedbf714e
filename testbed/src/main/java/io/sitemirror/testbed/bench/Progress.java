package io.sitemirror.testbed.bench;

import java.io.PrintStream;
import java.util.Locale;

/** Prints steps and a status line, which is rewritten in place on a terminal and repeated every 5 s in a log. */
public final class Progress {
    private static final String ERASE_LINE = "\r\033[K";
    private static final long LOG_INTERVAL_SECONDS = 5;

    private final PrintStream out;

    @SuppressWarnings("SystemConsoleNull") // Console.isTerminal() needs Java 22.
    private final boolean terminal = System.console() != null && !"dumb".equals(System.getenv("TERM"));

    private final long startNanos = System.nanoTime();
    private long nextLogSeconds;

    Progress(PrintStream out) {
        this.out = out;
    }

    public synchronized void printStep(String step) {
        eraseStatus();
        out.println(formatLine(step));
    }

    synchronized void printStatus(String status) {
        if (terminal) {
            out.print(ERASE_LINE + formatLine(status));
            out.flush();
        } else if (getElapsedSeconds() >= nextLogSeconds) {
            nextLogSeconds = getElapsedSeconds() + LOG_INTERVAL_SECONDS;
            out.println(formatLine("    " + status));
        }
    }

    synchronized void eraseStatus() {
        if (terminal) {
            out.print(ERASE_LINE);
            out.flush();
        }
    }

    private String formatLine(String text) {
        long seconds = getElapsedSeconds();
        return String.format(Locale.ROOT, "%d:%02d %s", seconds / 60, seconds % 60, text);
    }

    private long getElapsedSeconds() {
        return (System.nanoTime() - startNanos) / 1_000_000_000;
    }
}
