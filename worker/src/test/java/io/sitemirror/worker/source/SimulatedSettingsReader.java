package io.sitemirror.worker.source;

import io.sitemirror.worker.kafka.metadata.SettingsReader;
import io.sitemirror.worker.runtime.Scheduler;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.acl.AclBinding;

/** Answers with the settings that a cluster had when it was asked. */
public record SimulatedSettingsReader(Scheduler scheduler, Settings settings) implements SettingsReader {
    /** The state of one cluster. */
    public static final class Settings {
        public final Set<AclBinding> acls = new HashSet<>();
        public final Set<String> uncompactedTopics = new HashSet<>();
        public Duration responseTime = Duration.ofMillis(1);
        public KafkaException failure;
        public int requestCount;
    }

    @Override
    public void listTopicAcls(Consumer<Set<AclBinding>> onResult, Consumer<KafkaException> onFailure) {
        sendResponse(Set.copyOf(settings.acls), onResult, onFailure);
    }

    @Override
    public void findCompactedTopics(
            Set<String> topics, Consumer<Set<String>> onResult, Consumer<KafkaException> onFailure) {
        Set<String> compactedTopics = new HashSet<>(topics);
        compactedTopics.removeAll(settings.uncompactedTopics);
        sendResponse(compactedTopics, onResult, onFailure);
    }

    private <T> void sendResponse(T result, Consumer<T> onResult, Consumer<KafkaException> onFailure) {
        settings.requestCount++;
        KafkaException failure = settings.failure;
        scheduler.schedule(
                settings.responseTime,
                failure == null ? () -> onResult.accept(result) : () -> onFailure.accept(failure));
    }
}
