package io.sitemirror.worker.coordination;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads this process's {@link CpuUsage} from Linux's {@code /proc}. Other processes and CPU quotas withhold time in the run
 * queue, and a hypervisor withholds the machine's steal time. The usage stays zero on other systems.
 */
final class CpuSampler {
    private static final Logger LOG = LoggerFactory.getLogger(CpuSampler.class);

    private record MachineTicks(long busy, long stolen) {}

    private final Path procDirectory;
    private Map<Path, CpuUsage> usageByThread = Map.of();
    private MachineTicks machineTicks = new MachineTicks(0, 0);
    private CpuUsage usage = CpuUsage.NONE;

    CpuSampler(Path procDirectory) {
        this.procDirectory = procDirectory;
    }

    CpuUsage sampleUsage() {
        try {
            MachineTicks ticks = readMachineTicks();
            CpuUsage added = sampleThreads();
            double stolenPerBusyTick = (double) Math.max(0, ticks.stolen() - machineTicks.stolen())
                    / Math.max(1, ticks.busy() - machineTicks.busy());
            machineTicks = ticks;
            usage = usage.add(added).add(new CpuUsage(0, Math.round(added.runNanos() * stolenPerBusyTick)));
        } catch (IOException e) {
            LOG.debug("Cannot read the CPU usage from {}: {}", procDirectory, e.toString());
        }
        return usage;
    }

    private MachineTicks readMachineTicks() throws IOException {
        // user, nice, system, idle, iowait, irq, softirq, steal
        long[] ticks = readNumbers(procDirectory.resolve("stat"), 1, 8);
        return new MachineTicks(ticks[0] + ticks[1] + ticks[2] + ticks[5] + ticks[6], ticks[7]);
    }

    /** Returns the usage since the last call. It omits the JIT compiler, which a new worker runs beside its work. */
    private CpuUsage sampleThreads() throws IOException {
        Map<Path, CpuUsage> currentUsages = new HashMap<>();
        CpuUsage added = CpuUsage.NONE;
        try (DirectoryStream<Path> threads = Files.newDirectoryStream(procDirectory.resolve("self/task"))) {
            for (Path thread : threads) {
                try {
                    if (!readFirstLine(thread.resolve("comm")).contains("CompilerThre")) {
                        long[] nanos = readNumbers(thread.resolve("schedstat"), 0, 2);
                        CpuUsage current = new CpuUsage(nanos[0], nanos[1]);
                        currentUsages.put(thread, current);
                        added = added.add(current.subtract(usageByThread.getOrDefault(thread, current)));
                    }
                } catch (IOException e) {
                    LOG.trace("Thread {} has ended, or has no statistics: {}", thread, e.toString());
                }
            }
        }
        usageByThread = currentUsages;
        return added;
    }

    private static long[] readNumbers(Path file, int firstIndex, int count) throws IOException {
        String[] fields = readFirstLine(file).split(" +", -1);
        try {
            return Arrays.stream(fields, firstIndex, firstIndex + count)
                    .mapToLong(Long::parseLong)
                    .toArray();
        } catch (NumberFormatException | IndexOutOfBoundsException e) {
            throw new IOException("File " + file + " does not start with " + count + " numbers", e);
        }
    }

    private static String readFirstLine(Path file) throws IOException {
        try (BufferedReader reader = Files.newBufferedReader(file, StandardCharsets.ISO_8859_1)) {
            return Objects.requireNonNullElse(reader.readLine(), "");
        }
    }
}
