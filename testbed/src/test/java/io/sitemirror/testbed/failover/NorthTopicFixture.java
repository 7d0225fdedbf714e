package io.sitemirror.testbed.failover;

import static io.sitemirror.testbed.failover.JavaPrograms.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.sitemirror.testbed.launcher.Testbed;
import java.io.IOException;
import java.io.InputStream;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** Gives each test a topic at North with the values 0 to {@link #LAST_VALUE}, and a group that has not consumed yet. */
abstract class NorthTopicFixture {
    static final int LAST_VALUE = 99;

    Testbed testbed;
    MirroredTopic topic;
    ConsumerGroup group;
    private int barrierValue;

    @BeforeEach
    final void createTopic(Testbed sharedTestbed) throws Exception {
        testbed = sharedTestbed;
        topic = new MirroredTopic(testbed, Testbed.NORTH);
        topic.produceRecords(LAST_VALUE + 1);
        group = topic.createGroup("Aa");
    }

    @AfterEach
    final void closeTopic() {
        topic.close();
    }

    /**
     * Commits for another group in the same partition of {@code __consumer_offsets} as {@link #group}, and waits for its
     * translation. The target has then received the earlier commits of {@link #group}.
     */
    final void awaitLaterCheckpoint(String source, String target) {
        // "Aa" and "BB" have the same hash code.
        ConsumerGroup barrier = topic.createGroup("BB");
        barrierValue++;
        barrier.consumeAt(source, barrierValue - 1, barrierValue);
        barrier.awaitPosition(target, barrierValue, LAST_VALUE);
    }

    final void assertProblem(String site, String kind, String subject) throws IOException {
        try (InputStream status =
                testbed.getWorkerHttpUri(site, 0).resolve("/status").toURL().openStream()) {
            assertThat(new ObjectMapper().readTree(status).findParents("kind"))
                    .anyMatch(problem -> problem.path("kind").asText().equals(kind)
                            && problem.path("subject").asText().contains(subject));
        }
    }

    final void resetOffsets(String site, Instant time, int expectedExitCode, String... options) throws Exception {
        List<String> arguments =
                new ArrayList<>(List.of("reset-offsets", "--execute", "--site", site, "--group", group.id()));
        arguments.addAll(List.of("--topic", topic.getPartition(site).topic(), "--to-datetime", time.toString()));
        arguments.addAll(List.of(options));
        runCommand(testbed, expectedExitCode, arguments.toArray(String[]::new));
    }
}
