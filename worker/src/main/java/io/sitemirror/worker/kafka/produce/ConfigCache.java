package io.sitemirror.worker.kafka.produce;

import io.sitemirror.worker.kafka.KafkaEventLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.requests.DescribeConfigsRequest;
import org.apache.kafka.common.requests.DescribeConfigsResponse;
import org.jspecify.annotations.Nullable;

/** The numeric values of one config key by resource. A lookup of a missing or old value starts a refresh. */
final class ConfigCache {
    private static final Duration MAX_AGE = Duration.ofSeconds(10);

    private final Map<String, Long> values = new HashMap<>();
    private final Set<String> recentlyRequestedResources = new HashSet<>();
    private final KafkaEventLoop eventLoop;
    private final ConfigResource.Type type;
    private final String key;
    private final long defaultValue;
    private final Runnable onUpdate;

    /** Creates a cache that holds {@code defaultValue} for resources that the broker refuses to describe. */
    ConfigCache(KafkaEventLoop eventLoop, ConfigResource.Type type, String key, long defaultValue, Runnable onUpdate) {
        this.onUpdate = onUpdate;
        this.eventLoop = eventLoop;
        this.type = type;
        this.key = key;
        this.defaultValue = defaultValue;
    }

    /** Returns the last known value of {@code resource}, or null until {@code brokerId} has answered. */
    @Nullable
    Long getValue(String resource, int brokerId) {
        if (recentlyRequestedResources.add(resource)) {
            requestValue(resource, brokerId);
        }
        return values.get(resource);
    }

    private void requestValue(String resource, int brokerId) {
        DescribeConfigsRequestData data = new DescribeConfigsRequestData();
        data.resources()
                .add(new DescribeConfigsRequestData.DescribeConfigsResource()
                        .setResourceType(type.id())
                        .setResourceName(resource)
                        .setConfigurationKeys(List.of(key)));
        eventLoop
                .getBrokerClient()
                .send(
                        brokerId,
                        0,
                        new DescribeConfigsRequest.Builder(data),
                        (DescribeConfigsResponse response) -> {
                            values.put(
                                    resource,
                                    response.data().results().stream()
                                            .flatMap(result -> result.configs().stream())
                                            .filter(config -> config.name().equals(key) && config.value() != null)
                                            .map(config -> Long.parseLong(config.value()))
                                            .findFirst()
                                            .orElse(defaultValue));
                            onUpdate.run();
                            eventLoop.schedule(MAX_AGE, () -> recentlyRequestedResources.remove(resource));
                        },
                        failure -> recentlyRequestedResources.remove(resource));
    }
}
