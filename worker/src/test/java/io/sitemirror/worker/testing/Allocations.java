package io.sitemirror.worker.testing;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;

/** Checks how much heap the current thread allocates. */
public final class Allocations {
    /** What one input of a fuzzer may allocate, including its fixture and the classes that the first input loads. */
    public static final long MAX_FUZZ_BYTES = 256 << 20;

    private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

    /** The code under test. */
    @FunctionalInterface
    public interface Action<E extends Exception> {
        void run() throws E;
    }

    private Allocations() {}

    public static <E extends Exception> void assertAllocatesAtMost(long maxBytes, Action<E> action) throws E {
        long startBytes = THREADS.getCurrentThreadAllocatedBytes();
        action.run();
        assertThat(THREADS.getCurrentThreadAllocatedBytes() - startBytes)
                .as("allocated bytes")
                .isLessThanOrEqualTo(maxBytes);
    }
}
