package io.sitemirror.worker.runtime;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** Divides a limit of {@code maxCount} file descriptors, so that no burst of one user leaves another without any. */
public record DescriptorBudget(long maxCount) {
    /** Libraries, selectors, files and the handshakes of links. */
    private static final int RESERVED_COUNT = 512;

    private static final class ProcessHolder {
        static final DescriptorBudget BUDGET = new DescriptorBudget(
                ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                                && system.getMaxFileDescriptorCount() > 0
                        ? system.getMaxFileDescriptorCount()
                        : Integer.MAX_VALUE);
    }

    /** Returns the budget of this process. The JVM raises its limit to the hard one at its start. */
    public static DescriptorBudget getProcessBudget() {
        return ProcessHolder.BUDGET;
    }

    public int getHttpConnectionCount() {
        return (int) Math.min(Integer.MAX_VALUE, maxCount / 8);
    }

    /** Returns the connections that each of {@code brokerCount} brokers may get. A sixteenth remains for links. */
    public long getConnectionCountPerBroker(int brokerCount) {
        return (maxCount - RESERVED_COUNT - maxCount / 16 - getHttpConnectionCount()) / Math.max(1, brokerCount);
    }
}
