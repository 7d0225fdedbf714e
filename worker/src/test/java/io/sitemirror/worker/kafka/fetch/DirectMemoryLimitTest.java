package io.sitemirror.worker.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class DirectMemoryLimitTest {
    /** One record in each of six produce requests, and one in the JDK's socket buffer of two fetching threads. */
    private static final int RECORD_COUNT = 8;

    public static void main(String[] arguments) {
        var unused = ByteBuffer.allocateDirect(Math.toIntExact(RECORD_COUNT * RecordSizeLimit.DEFAULT.maxSize()));
    }

    @Test
    void shippedOptionsAllowSeveralMaximalRecordsInDirectMemory() throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "@../bin/worker.jvm-options",
                        "-cp",
                        System.getProperty("java.class.path"),
                        DirectMemoryLimitTest.class.getName())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

        assertThat(process.waitFor()).as(output).isZero();
    }
}
