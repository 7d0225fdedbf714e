package io.sitemirror.worker.runtime;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Lets the threads on which checkpoint age depends run before the others on saturated CPUs. */
public final class ThreadPriority {
    private static final Logger LOG = LoggerFactory.getLogger(ThreadPriority.class);

    /** At the JVM's lowest value, -4, a position thread waited for a CPU for 30% of the time. */
    private static final int NICE_VALUE = -15;

    /** Counts the fields of {@code /proc/PID/stat} that follow the thread's name. */
    private static final int NICE_FIELD_INDEX = 16;

    private ThreadPriority() {}

    /** Has no effect without the options in bin/worker.jvm-options, or without the permission to lower nice values. */
    @SuppressWarnings("ThreadPriorityCheck")
    public static void raiseCurrentPriority() {
        Thread.currentThread().setPriority(Thread.MAX_PRIORITY);
        try {
            Path threadDirectory = Path.of("/proc/thread-self").toRealPath();
            if (parseNiceValue(Files.readString(threadDirectory.resolve("stat"))) < 0) {
                // Java 17 cannot call setpriority(2).
                new ProcessBuilder(
                                "renice",
                                Integer.toString(NICE_VALUE),
                                "-p",
                                String.valueOf(threadDirectory.getFileName()))
                        .redirectOutput(Redirect.DISCARD)
                        .redirectError(Redirect.DISCARD)
                        .start();
            }
        } catch (IOException e) {
            LOG.debug("The thread keeps the JVM's highest priority: {}", e.toString());
        }
    }

    static int parseNiceValue(String stat) {
        return Integer.parseInt(stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1)[NICE_FIELD_INDEX]);
    }
}
