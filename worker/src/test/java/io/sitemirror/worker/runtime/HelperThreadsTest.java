package io.sitemirror.worker.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Phaser;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HelperThreadsTest {
    private final HelperThreads helpers = new HelperThreads("helper", 3, () -> {});

    @AfterEach
    void closeHelpers() {
        helpers.close();
    }

    @Test
    void callerAndHelpersRunAtTheSameTime() {
        Phaser barrier = new Phaser(3);
        Set<Integer> helperElements = ConcurrentHashMap.newKeySet();

        helpers.runInParallel(List.of(0, 1, 2), element -> {
            barrier.arriveAndAwaitAdvance();
            if (helpers.includesCurrentThread()) {
                helperElements.add(element);
            }
        });

        assertThat(helperElements).hasSize(2);
    }

    @Test
    void eachElementRunsOncePerCall() {
        int[] runCounts = new int[20];
        List<Integer> indexes = IntStream.range(0, runCounts.length).boxed().toList();

        for (int callCount = 1; callCount <= 1_000; callCount++) {
            helpers.runInParallel(indexes, index -> runCounts[index]++);
            assertThat(runCounts).containsOnly(callCount);
        }
    }

    @Test
    void exceptionReachesTheCallerAfterTheOtherElements() {
        IllegalStateException failure = new IllegalStateException("element 0");
        Set<Integer> finished = ConcurrentHashMap.newKeySet();

        assertThatThrownBy(() -> helpers.runInParallel(List.of(0, 1, 2, 3), element -> {
                    if (element == 0) {
                        throw failure;
                    }
                    finished.add(element);
                }))
                .hasCause(failure);
        assertThat(finished).containsExactlyInAnyOrder(1, 2, 3);
    }
}
