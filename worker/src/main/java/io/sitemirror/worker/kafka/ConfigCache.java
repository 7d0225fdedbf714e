package io.sitemirror.worker.kafka;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.requests.DescribeConfigsRequest;
import org.apache.kafka.common.requests.DescribeConfigsResponse;
import org.jspecify.annotations.Nullable;

/** The numeric values of some config keys by resource; a boolean is 0 or 1. A lookup of a missing or old value starts a refresh. */
public final class ConfigCache {
    private static final Duration MAX_AGE = Duration.ofSeconds(10);

    private final Map<String, Map<String, Long>> values = new HashMap<>();
    private final Set<String> recentlyRequestedResources = new HashSet<>();
    private final KafkaEventLoop eventLoop;
    private final ConfigResource.Type type;
    private final List<String> keys;
    private final Runnable onUpdate;

    public ConfigCache(KafkaEventLoop eventLoop, ConfigResource.Type type, List<String> keys, Runnable onUpdate) {
        this.onUpdate = onUpdate;
        this.eventLoop = eventLoop;
        this.type = type;
        this.keys = keys;
    }

    /** Returns the last readable values of {@code resource}, or null until {@code brokerId} has answered. */
    public @Nullable Map<String, Long> getValues(String resource, int brokerId) {
        if (recentlyRequestedResources.add(resource)) {
            requestValues(resource, brokerId);
        }
        return values.get(resource);
    }

    private void requestValues(String resource, int brokerId) {
        DescribeConfigsRequestData data = new DescribeConfigsRequestData();
        data.resources()
                .add(new DescribeConfigsRequestData.DescribeConfigsResource()
                        .setResourceType(type.id())
                        .setResourceName(resource)
                        .setConfigurationKeys(keys));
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
                                            .filter(config -> keys.contains(config.name()) && config.value() != null)
                                            .collect(Collectors.toMap(
                                                    config -> config.name(), config -> parseValue(config.value()))));
                            onUpdate.run();
                            eventLoop.schedule(MAX_AGE, () -> recentlyRequestedResources.remove(resource));
                        },
                        failure -> recentlyRequestedResources.remove(resource));
    }

    private static long parseValue(String value) {
        return switch (value.strip().toLowerCase(Locale.ROOT)) {
            case "false" -> 0;
            case "true" -> 1;
            default -> Long.parseLong(value);
        };
    }
}
