package io.sitemirror.worker.kafka.metadata;

import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.acl.AclBinding;

/** Asks the brokers for current topic settings. Each call gets one callback, on the caller's scheduler and not inside the call. */
public interface SettingsReader {
    /** Lists the ACLs of all topics. An equal result is usually the same instance as the previous one. */
    void listTopicAcls(Consumer<Set<AclBinding>> onResult, Consumer<KafkaException> onFailure);

    /** Finds those of {@code topics} whose {@code cleanup.policy} is readable and includes {@code compact}. */
    void findCompactedTopics(Set<String> topics, Consumer<Set<String>> onResult, Consumer<KafkaException> onFailure);
}
