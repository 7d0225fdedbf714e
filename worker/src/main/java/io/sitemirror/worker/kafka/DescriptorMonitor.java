package io.sitemirror.worker.kafka;

import com.sun.management.UnixOperatingSystemMXBean;
import io.sitemirror.worker.runtime.DescriptorBudget;
import io.sitemirror.worker.status.ProblemRegistry;
import java.lang.management.ManagementFactory;

/** Reports a limit of file descriptors that is too low, whose other symptoms look like failures of brokers and files. */
public final class DescriptorMonitor {
    private static final String PROBLEM_KIND = "descriptor_limit_too_low";
    private static final double MAX_USED_SHARE = 0.95;

    private DescriptorMonitor() {}

    public static void checkProcess(ProblemRegistry problems, String worker, int brokerCount) {
        if (ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                && system.getMaxFileDescriptorCount() > 0) {
            checkCounts(
                    problems, worker, brokerCount, countOpenDescriptors(system), system.getMaxFileDescriptorCount());
        }
    }

    static void checkCounts(ProblemRegistry problems, String worker, int brokerCount, long openCount, long maxCount) {
        boolean exhausted = openCount >= maxCount * MAX_USED_SHARE;
        if (!exhausted
                && new DescriptorBudget(maxCount).getConnectionCountPerBroker(brokerCount)
                        >= ConnectionRange.BASE_TOTAL_COUNT) {
            problems.clear(PROBLEM_KIND, worker);
            return;
        }
        problems.report(
                PROBLEM_KIND,
                worker,
                exhausted
                        ? "The worker uses nearly all of its " + maxCount
                                + " file descriptors, so it may fail to connect and to read its files."
                        : "The worker's " + maxCount + " file descriptors do not suffice for "
                                + ConnectionRange.BASE_TOTAL_COUNT + " connections to each of " + brokerCount
                                + " brokers.",
                "Raise its hard limit of open files (ulimit -n, LimitNOFILE) to 65536, and restart it.");
    }

    private static long countOpenDescriptors(UnixOperatingSystemMXBean system) {
        try {
            return system.getOpenFileDescriptorCount();
        } catch (InternalError e) {
            // The JDK throws this if it has no descriptor with which to list the open ones.
            return system.getMaxFileDescriptorCount();
        }
    }
}
