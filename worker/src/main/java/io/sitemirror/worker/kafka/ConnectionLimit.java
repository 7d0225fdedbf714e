package io.sitemirror.worker.kafka;

import java.util.Arrays;
import java.util.List;
import org.apache.commons.lang3.math.NumberUtils;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.requests.DescribeConfigsRequest;
import org.apache.kafka.common.requests.DescribeConfigsResponse;

/**
 * Decides whether a {@link BrokerClient} may exceed the budget of {@link ConnectionRange} at one broker: only if its
 * connection limits are known to be high, because applications share those limits.
 */
final class ConnectionLimit {
    private static final List<String> KEYS = List.of(
            "max.connections",
            "max.connections.per.ip",
            "max.connections.per.ip.overrides",
            "max.connection.creation.rate");

    /** Ten times the connections of a worker with extended ranges. */
    private static final int MIN_LIMIT = 4_800;

    private static final long REFRESH_INTERVAL_MS = 10_000;
    private static final long RETRY_INTERVAL_MS = 500;

    private long nextRequestMs = Long.MIN_VALUE;
    private boolean limitsHigh;

    /** Returns the last verdict, and requests the limits again if they are old. */
    boolean allowsExtendedRanges(BrokerClient client, int brokerId, long nowMs) {
        if (nowMs >= nextRequestMs) {
            requestLimits(client, brokerId, nowMs);
        }
        return limitsHigh;
    }

    /** Each of {@code values} is a count or a list of {@code HOST:COUNT}. There are none without DescribeConfigs. */
    static boolean areLimitsHigh(List<String> values) {
        return !values.isEmpty()
                && values.stream()
                        .flatMap(value -> Arrays.stream(value.split(",")))
                        .filter(entry -> !entry.isBlank())
                        .map(entry ->
                                entry.substring(entry.lastIndexOf(':') + 1).strip())
                        .allMatch(count -> NumberUtils.toInt(count) >= MIN_LIMIT);
    }

    private void requestLimits(BrokerClient client, int brokerId, long nowMs) {
        nextRequestMs = Long.MAX_VALUE;
        DescribeConfigsRequestData data = new DescribeConfigsRequestData();
        data.resources()
                .add(new DescribeConfigsRequestData.DescribeConfigsResource()
                        .setResourceType(ConfigResource.Type.BROKER.id())
                        .setResourceName(Integer.toString(brokerId))
                        .setConfigurationKeys(KEYS));
        client.send(
                brokerId,
                ConnectionRange.LOOKUP_INDEX,
                new DescribeConfigsRequest.Builder(data),
                (DescribeConfigsResponse response) -> {
                    nextRequestMs = nowMs + REFRESH_INTERVAL_MS;
                    limitsHigh = areLimitsHigh(response.data().results().stream()
                            .flatMap(result -> result.configs().stream())
                            .filter(config -> KEYS.contains(config.name()) && config.value() != null)
                            .map(config -> config.value())
                            .toList());
                },
                failure -> nextRequestMs = nowMs + RETRY_INTERVAL_MS);
    }
}
