package io.sitemirror.worker.testing;

import java.time.Duration;
import java.util.Map;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.server.policy.CreateTopicPolicy;

/**
 * Requires large segments, limited retention and batches of at most 8 MiB of topics whose name contains "policy". With
 * "policy-limited", the retention is at most 30 days.
 */
public final class RestrictiveTopicPolicy implements CreateTopicPolicy {
    @Override
    public void validate(CreateTopicPolicy.RequestMetadata request) {
        Map<String, String> configs = request.configs();
        if (request.topic().contains("policy")
                && (Long.parseLong(configs.getOrDefault("segment.bytes", "1073741824")) < 50 << 20
                        || Long.parseLong(configs.getOrDefault("max.message.bytes", "0")) > 8 << 20
                        || "-1".equals(configs.get("retention.ms"))
                        || (request.topic().contains("policy-limited")
                                && Long.parseLong(configs.getOrDefault("retention.ms", "0"))
                                        > Duration.ofDays(30).toMillis()))) {
            throw new PolicyViolationException("The topic violates the policy");
        }
    }

    @Override
    public void configure(Map<String, ?> configs) {}

    @Override
    public void close() {}
}
