package io.sitemirror.testbed.launcher;

import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Stops a testbed when this JVM exits. A shutdown hook handles an orderly exit. For SIGKILL, a shell waits for the end of
 * a pipe from this JVM and then runs {@link #main}.
 */
public final class OwnerWatchdog {
    private static final String WATCH_SCRIPT = "trap '' HUP INT TERM; read -r line; exec \"$@\"";

    private final Process shell;
    private volatile boolean released;

    OwnerWatchdog(Path directory, Runnable closeTestbed) {
        List<String> command = new ArrayList<>(List.of("sh", "-c", WATCH_SCRIPT, "sh"));
        command.addAll(new JavaCommand(
                        JavaCommand.FAST_START_OPTIONS,
                        Classpaths.getTestbedClasspath(),
                        OwnerWatchdog.class.getName(),
                        List.of(directory.toString()))
                .toCommandLine(List.of()));
        shell = Io.callUnchecked(
                new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(Redirect.DISCARD)::start);
        Runtime.getRuntime()
                .addShutdownHook(new Thread(
                        () -> {
                            if (!released) {
                                closeTestbed.run();
                                release();
                            }
                        },
                        "testbed-shutdown"));
    }

    /** Stops the testbed in the directory that the only argument names. */
    public static void main(String[] arguments) {
        Testbed.attach(Path.of(arguments[0])).close();
    }

    /** Lets the testbed outlive this JVM. */
    void release() {
        released = true;
        // Process.destroyForcibly would also close the pipe, which triggers the shell.
        shell.toHandle().destroyForcibly();
        shell.onExit().join();
    }
}
