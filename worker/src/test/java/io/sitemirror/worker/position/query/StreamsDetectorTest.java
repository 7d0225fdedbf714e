package io.sitemirror.worker.position.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.topic.TopicCatalog;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StreamsDetectorTest {
    private static final String GENERATED_NAME = "billing-totals-KSTREAM-AGGREGATE-STATE-STORE-0000000002-changelog";

    @Test
    void generatedTopicNameBelongsToOneApplication() {
        assertThat(isStateful("billing-totals", GENERATED_NAME)).isTrue();
        assertThat(isStateful("billing", GENERATED_NAME)).isFalse();
        assertThat(isStateful("billing", GENERATED_NAME, "billing-volumes-changelog"))
                .isTrue();
    }

    private static boolean isStateful(String group, String... topics) {
        Map<String, String> excluded =
                Arrays.stream(topics).collect(Collectors.toMap(name -> name, name -> "excluded"));
        return new StreamsDetector(new TopicCatalog(true, Map.of(), Map.of(), excluded))
                .isStatefulApplication(group, Stream.of("AgAAAYvP5WgA"));
    }
}
