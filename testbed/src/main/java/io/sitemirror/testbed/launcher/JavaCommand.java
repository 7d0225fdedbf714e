package io.sitemirror.testbed.launcher;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** A program to run on this JVM's Java installation. */
record JavaCommand(List<String> jvmOptions, String classpath, String mainClass, List<String> arguments) {
    static final String EXECUTABLE =
            Path.of(System.getProperty("java.home"), "bin", "java").toString();

    /** Trades peak speed for start-up time and memory. */
    static final List<String> FAST_START_OPTIONS = List.of(
            "-XX:TieredStopAtLevel=1",
            "-XX:+UseSerialGC",
            "-Xms64m",
            "-XX:MetaspaceSize=128m",
            "-XX:-UsePerfData",
            "-XX:+UnlockDiagnosticVMOptions",
            "-XX:-BytecodeVerificationRemote");

    /** Returns a command for a broker or MirrorMaker 2, which log through slf4j-simple. */
    static JavaCommand forKafka(
            JvmProfile profile, String benchmarkHeap, String classpath, String mainClass, List<String> arguments) {
        Stream<String> sizing = profile == JvmProfile.SMALL
                ? Stream.concat(FAST_START_OPTIONS.stream(), Stream.of("-Xms128m", "-XX:NewSize=48m", "-Xmx1g"))
                : Stream.of( // G1 took a quarter of a broker's CPU on the shared cores.
                        "-XX:+UseParallelGC",
                        "-XX:ParallelGCThreads=8",
                        "-XX:MetaspaceSize=256m",
                        "-Xms4g",
                        "-Xmn2g",
                        "-Xmx" + benchmarkHeap);
        // Only Linux knows this option. IgnoreUnrecognizedVMOptions would also hide a misspelled option of the user.
        Stream<String> hugePages =
                System.getProperty("os.name").equals("Linux") ? Stream.of("-XX:+UseTransparentHugePages") : Stream.of();
        Stream<String> logging = Stream.of(
                        "showDateTime=true",
                        "dateTimeFormat=HH:mm:ss.SSS",
                        "showShortLogName=true",
                        "showThreadName=false",
                        "log.state.change.logger=warn")
                .map(setting -> "-Dorg.slf4j.simpleLogger." + setting);
        return new JavaCommand(
                Stream.of(sizing, hugePages, logging)
                        .flatMap(options -> options)
                        .toList(),
                classpath,
                mainClass,
                arguments);
    }

    List<String> toCommandLine(List<String> additionalJvmOptions) {
        return Stream.of(
                        List.of(EXECUTABLE, "-XX:+ExitOnOutOfMemoryError"),
                        jvmOptions,
                        additionalJvmOptions,
                        List.of("-cp", classpath, mainClass),
                        arguments)
                .flatMap(List::stream)
                .toList();
    }
}
