package io.sitemirror.testbed.launcher;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The state of a running process. Without {@code /proc}, {@code paused} is false and {@code rssBytes} is 0.
 *
 * @param startTime distinguishes processes with the same {@code pid}; on Linux it is independent of the wall clock
 */
record ProcessSnapshot(long pid, long startTime, boolean paused, long cpuNanos, long rssBytes) {
    private static final boolean HAS_PROC_FILESYSTEM = Files.exists(Path.of("/proc/self/stat"));
    private static final Pattern RSS_LINE = Pattern.compile("VmRSS:\\s*(\\d+) kB");
    private static final long NANOS_PER_CLOCK_TICK = 10_000_000;

    // Indexes of the fields that follow the command name in /proc/PID/stat; see proc_pid_stat(5).
    private static final int STATE = 0;
    private static final int USER_TIME = 11;
    private static final int SYSTEM_TIME = 12;
    private static final int THREAD_COUNT = 17;
    private static final int START_TIME = 19;

    /** Returns empty if the process has exited, even if its parent has not reaped it. */
    static Optional<ProcessSnapshot> readProcess(long pid) {
        if (!HAS_PROC_FILESYSTEM) {
            return ProcessHandle.of(pid)
                    .map(ProcessHandle::info)
                    .map(info -> new ProcessSnapshot(
                            pid,
                            info.startInstant().orElse(Instant.EPOCH).toEpochMilli(),
                            false,
                            info.totalCpuDuration().orElse(Duration.ZERO).toNanos(),
                            0));
        }
        try {
            String stat = Files.readString(Path.of("/proc/" + pid + "/stat"), StandardCharsets.ISO_8859_1);
            String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ");
            // The main thread becomes a zombie before the other threads have released the ports and file locks.
            if ("ZX".contains(fields[STATE]) && Long.parseLong(fields[THREAD_COUNT]) <= 1) {
                return Optional.empty();
            }
            Matcher rss = RSS_LINE.matcher(
                    Files.readString(Path.of("/proc/" + pid + "/status"), StandardCharsets.ISO_8859_1));
            return Optional.of(new ProcessSnapshot(
                    pid,
                    Long.parseLong(fields[START_TIME]),
                    fields[STATE].equals("T"),
                    (Long.parseLong(fields[USER_TIME]) + Long.parseLong(fields[SYSTEM_TIME])) * NANOS_PER_CLOCK_TICK,
                    rss.find() ? Long.parseLong(rss.group(1)) * 1024 : 0));
        } catch (IOException processHasExited) {
            return Optional.empty();
        }
    }

    /** Returns the content of this process's PID file. */
    String formatIdentity() {
        return pid + " " + startTime + "\n";
    }
}
