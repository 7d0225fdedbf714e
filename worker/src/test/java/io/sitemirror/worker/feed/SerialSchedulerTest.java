package io.sitemirror.worker.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.testing.ManualScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SerialSchedulerTest {
    @Test
    void keepsItsOrderAndLetsOtherTasksPassItsQueue() {
        ManualScheduler shared = new ManualScheduler();
        SerialScheduler backlog = new SerialScheduler(shared);
        List<String> events = new ArrayList<>();

        List.of("a", "b", "c").forEach(frame -> backlog.execute(() -> events.add(frame)));
        shared.execute(() -> events.add("response"));
        shared.advanceTime(Duration.ofMillis(1));
        backlog.execute(() -> events.add("d"));
        shared.advanceTime(Duration.ofMillis(1));

        assertThat(events).containsExactly("a", "response", "b", "c", "d");
    }
}
