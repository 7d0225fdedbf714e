package io.sitemirror.worker.coordination;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CpuSamplerTest {
    @Test
    void addsRunQueueWaitsAndStealTimeOfTheThreadsThatDoTheWork(@TempDir Path procDirectory) throws IOException {
        CpuSampler sampler = new CpuSampler(procDirectory);
        Files.writeString(procDirectory.resolve("stat"), "cpu  100 0 50 9000 7 0 10 5 0 0\ncpu0 1 2 3\n");
        writeThread(procDirectory, 1, "sink", "1000 100 9\n");
        writeThread(procDirectory, 2, "C2 CompilerThre", "1000 100 9\n");
        Path endingThread = writeThread(procDirectory, 3, "dns", "5000 5000 9\n");
        assertThat(sampler.sampleUsage()).isEqualTo(CpuUsage.NONE);

        Files.writeString(procDirectory.resolve("stat"), "cpu  160 0 80 9900 7 0 20 205 0 0\n");
        writeThread(procDirectory, 1, "sink", "1400 150 9\n");
        writeThread(procDirectory, 2, "C2 CompilerThre", "9000 100 9\n");
        Files.delete(endingThread.resolve("schedstat"));

        assertThat(sampler.sampleUsage()).isEqualTo(new CpuUsage(400, 50 + 2 * 400));
    }

    @Test
    void reportsNoUsageWithoutReadableStatistics(@TempDir Path procDirectory) throws IOException {
        CpuSampler sampler = new CpuSampler(procDirectory);
        assertThat(sampler.sampleUsage()).isEqualTo(CpuUsage.NONE);

        Files.writeString(procDirectory.resolve("stat"), "cpu  100 0 50\n");
        assertThat(sampler.sampleUsage()).isEqualTo(CpuUsage.NONE);
    }

    private static Path writeThread(Path procDirectory, int threadId, String name, String statistics)
            throws IOException {
        Path directory = Files.createDirectories(procDirectory.resolve("self/task/" + threadId));
        Files.writeString(directory.resolve("comm"), name + "\n");
        Files.writeString(directory.resolve("schedstat"), statistics);
        return directory;
    }
}
