package io.sitemirror.worker.topic.admin;

import io.sitemirror.worker.kafka.produce.BrokerTimeouts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.admin.DescribeConfigsOptions;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.RetriableException;

/**
 * The settings of a cluster's live brokers that decide whether copying to it is safe.
 *
 * @param configs one per broker that has answered; empty without DescribeConfigs on the cluster
 */
public record BrokerSettings(List<Config> configs) {
    public static final String TIMEOUTS_FIX =
            "Set connections.max.idle.ms to at most 3600000 and producer.id.expiration.ms above it, as Kafka's defaults are. To accept such duplicates, set replication.allow-unsafe-timeouts.";

    private static final String ALLOW_BY_DEFAULT_KEY = "allow.everyone.if.no.acl.found";
    private static final long MAX_IDLE_TIMEOUT_MS = Duration.ofHours(1).toMillis();

    /** Throws {@link RetriableException} if no broker answers. */
    public static BrokerSettings readSettings(Admin admin) {
        List<ConfigResource> brokers = TopicAdmin.getResult(
                        admin.describeCluster(new DescribeClusterOptions().timeoutMs(TopicAdmin.DESCRIBE_TIMEOUT_MS))
                                .nodes())
                .stream()
                .map(broker -> new ConfigResource(ConfigResource.Type.BROKER, broker.idString()))
                .toList();
        List<Config> configs = new ArrayList<>();
        RetriableException failure = null;
        for (KafkaFuture<Config> result : admin.describeConfigs(
                        brokers, new DescribeConfigsOptions().timeoutMs(TopicAdmin.DESCRIBE_TIMEOUT_MS))
                .values()
                .values()) {
            try {
                configs.add(TopicAdmin.getResult(result));
            } catch (RetriableException e) {
                failure = e;
            } catch (ApiException e) {
                return new BrokerSettings(List.of());
            }
        }
        if (configs.isEmpty() && failure != null) {
            throw failure;
        }
        return new BrokerSettings(List.copyOf(configs));
    }

    /** Brokers disclose that {@code allow.everyone.if.no.acl.found} is present, but not its value. */
    public boolean mayAllowEveryone() {
        return configs.isEmpty() || configs.stream().anyMatch(config -> config.get(ALLOW_BY_DEFAULT_KEY) != null);
    }

    /** Returns why the batch of a paused worker can outlast its fence, if it can. */
    public Optional<String> findUnsafeTimeouts() {
        long idleTimeoutMs = listValues(BrokerTimeouts.IDLE_TIMEOUT_KEY)
                .map(value -> value < 0 ? Long.MAX_VALUE : value)
                .max()
                .orElse(0);
        long expirationMs =
                listValues(BrokerTimeouts.PRODUCER_EXPIRATION_KEY).min().orElse(Long.MAX_VALUE);
        String consequence = ", so a paused worker can write a batch twice.";
        if (idleTimeoutMs > MAX_IDLE_TIMEOUT_MS) {
            return Optional.of("A broker's connections.max.idle.ms is "
                    + (idleTimeoutMs == Long.MAX_VALUE ? "unlimited" : idleTimeoutMs) + ", which exceeds "
                    + MAX_IDLE_TIMEOUT_MS + consequence);
        }
        return expirationMs < idleTimeoutMs
                ? Optional.of("A broker's producer.id.expiration.ms of " + expirationMs
                        + " is below the connections.max.idle.ms of " + idleTimeoutMs + consequence)
                : Optional.empty();
    }

    /** Returns how long a takeover can wait because a former owner's transactional ID expires too soon, if it can. */
    public Optional<Duration> findTakeoverWait() {
        Map<String, Long> values = new HashMap<>();
        listValues(BrokerTimeouts.ID_EXPIRATION_KEY)
                .min()
                .ifPresent(value -> values.put(BrokerTimeouts.ID_EXPIRATION_KEY, value));
        listValues(BrokerTimeouts.IDLE_TIMEOUT_KEY)
                .max()
                .ifPresent(value -> values.put(BrokerTimeouts.IDLE_TIMEOUT_KEY, value));
        BrokerTimeouts timeouts = BrokerTimeouts.fromConfigs(values);
        return timeouts.transactionalIdExpiration() == null || timeouts.isTransactionalIdLongLived()
                ? Optional.empty()
                : Optional.of(timeouts.getTakeoverWait());
    }

    private LongStream listValues(String key) {
        return configs.stream()
                .map(config -> config.get(key))
                .filter(Objects::nonNull)
                .map(ConfigEntry::value)
                .filter(Objects::nonNull)
                .mapToLong(value -> Long.parseLong(value.strip()));
    }
}
