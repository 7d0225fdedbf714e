package io.sitemirror.testbed.launcher;

import java.io.File;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the jars of the testbed's processes in the checkout that contains this class. */
final class Classpaths {
    /** Either {@code testbed/target/classes} or the jar in {@code testbed/target}. */
    private static final Path TESTBED_CODE = Path.of(URI.create(
            Classpaths.class.getProtectionDomain().getCodeSource().getLocation().toString()));

    static final Path CHECKOUT = TESTBED_CODE.resolve("../../..").normalize();

    private Classpaths() {}

    static Path resolveInCheckout(String relativePath) {
        return CHECKOUT.resolve(relativePath);
    }

    static String getTestbedClasspath() {
        return joinPaths(Stream.of(TESTBED_CODE, CHECKOUT.resolve("testbed/target/lib/*")));
    }

    static String getWorkerClasspath(Path checkout) {
        return joinPaths(Stream.of(checkout.resolve("worker/target/*"), checkout.resolve("worker/target/lib/*")));
    }

    static String getGatewayClasspath() {
        return CHECKOUT.resolve("gateway/target/*") + File.pathSeparator + getWorkerClasspath(CHECKOUT);
    }

    /** Returns the broker's jars and, for {@link BrokerMain}, the testbed's classes. */
    static String getBrokerClasspath(String version) {
        List<Path> brokerJars = version.equals(TestbedOptions.CURRENT_BROKER_VERSION)
                ? listFiles(CHECKOUT.resolve("testbed/target/lib"), name -> !name.startsWith("sitemirror-"))
                : List.of(resolveKafkaArtifact("kafka_2.13", version));
        return joinPaths(Stream.concat(brokerJars.stream(), Stream.of(TESTBED_CODE)));
    }

    /** Returns a classpath entry for a Kafka artifact and its dependencies, which Maven copies on first use. */
    static Path resolveKafkaArtifact(String artifactId, String version) {
        Path directory = CHECKOUT.resolve("testbed/target/kafka/" + artifactId + "-" + version);
        Path completionMarker = directory.resolve("complete");
        Io.runLocked(directory.resolve("resolve.lock"), () -> {
            if (Files.exists(completionMarker)) {
                return;
            }
            Files.writeString(
                    directory.resolve("pom.xml"),
                    Resources.readTemplate(
                            "kafka-artifact-pom.xml", Map.of("ARTIFACT", artifactId, "VERSION", version)));
            Path logFile = directory.resolve("maven.log");
            Process maven = new ProcessBuilder("mvn", "--batch-mode", "--quiet", "validate")
                    .directory(directory.toFile())
                    .redirectErrorStream(true)
                    .redirectOutput(logFile.toFile())
                    .start();
            if (maven.waitFor() != 0) {
                throw new IllegalStateException(
                        "Maven could not resolve org.apache.kafka:" + artifactId + ":" + version + "; see " + logFile);
            }
            Files.createFile(completionMarker);
        });
        return directory.resolve("lib/*");
    }

    /** Returns a hash of the paths, sizes and modification times of the jars on {@code classpath}. */
    static String computeFingerprint(String classpath) {
        return Integer.toHexString(Stream.of(classpath.split(File.pathSeparator))
                .map(Path::of)
                .flatMap(entry -> entry.endsWith("*")
                        ? listFiles(entry.resolveSibling("."), name -> name.endsWith(".jar")).stream()
                        : Stream.of(entry))
                .map(Path::toFile)
                .map(jar -> jar + " " + jar.length() + " " + jar.lastModified())
                .toList()
                .hashCode());
    }

    private static List<Path> listFiles(Path directory, Predicate<String> nameFilter) {
        return Io.callUnchecked(() -> {
            try (Stream<Path> files = Files.list(directory)) {
                return files.filter(file -> nameFilter.test(file.getFileName().toString()))
                        .sorted()
                        .toList();
            }
        });
    }

    private static String joinPaths(Stream<Path> paths) {
        return paths.map(Path::toString).collect(Collectors.joining(File.pathSeparator));
    }
}
