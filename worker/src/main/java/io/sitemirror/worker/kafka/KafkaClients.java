package io.sitemirror.worker.kafka;

import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.ObservableValue;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeClusterOptions;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.Serializer;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** Creates clients for one site from its pass-through properties. The caller closes them. */
public final class KafkaClients {
    private static final Map<String, String> DEFAULT_PROPERTIES = Map.of(
            CommonClientConfigs.RECONNECT_BACKOFF_MAX_MS_CONFIG, "500",
            CommonClientConfigs.SOCKET_CONNECTION_SETUP_TIMEOUT_MS_CONFIG, "3000",
            CommonClientConfigs.SOCKET_CONNECTION_SETUP_TIMEOUT_MAX_MS_CONFIG, "10000",
            CommonClientConfigs.REQUEST_TIMEOUT_MS_CONFIG, "10000",
            // -1 leaves the socket buffers to the kernel's autotuning.
            CommonClientConfigs.SEND_BUFFER_CONFIG, "-1",
            CommonClientConfigs.RECEIVE_BUFFER_CONFIG, "-1");

    private static final long IDLE_MARGIN_MS = 5_000;

    private static final Duration LOGIN_TIMEOUT = Duration.ofSeconds(5);

    /** Counts renewals. Kafka shares one login among all clients whose properties with the prefix {@code sasl.} are equal. */
    private static final String RENEWAL_PROPERTY = "sasl.sitemirror.renewal.count";

    /** Shared with the factories that are derived from this one. */
    private final ObservableValue<Map<String, ?>> siteProperties;

    private final Consumer<Map<String, Object>> adjustProperties;
    private final Time systemTime;
    private final ThrottleMonitor throttles;
    private final List<Executor> shardEventLoops = new CopyOnWriteArrayList<>();
    private @Nullable SiteEventLoops eventLoops;

    public KafkaClients(Map<String, ?> siteProperties) {
        this(siteProperties, Time.SYSTEM);
    }

    KafkaClients(Map<String, ?> siteProperties, Time systemTime) {
        this(new ObservableValue<>(Map.copyOf(siteProperties)), properties -> {}, systemTime, new ThrottleMonitor());
    }

    private KafkaClients(
            ObservableValue<Map<String, ?>> siteProperties,
            Consumer<Map<String, Object>> adjustProperties,
            Time systemTime,
            ThrottleMonitor throttles) {
        this.throttles = throttles;
        this.siteProperties = siteProperties;
        this.adjustProperties = adjustProperties;
        this.systemTime = systemTime;
    }

    /** Initializes the schemas and error codes, which takes most of the time until a first response. */
    public static void loadProtocolClasses() {
        ApiKeys.forId(ApiKeys.METADATA.id);
        Errors.forCode(Errors.NONE.code());
    }

    /**
     * Returns a factory whose clients leave a frozen broker after 2 s, unless the site sets {@code request.timeout.ms}. It is
     * for the small requests that a starting worker sends with stock clients, which choose their own brokers.
     */
    public KafkaClients withShortRequestTimeout() {
        return withAdjustment(
                properties -> properties.putIfAbsent(CommonClientConfigs.REQUEST_TIMEOUT_MS_CONFIG, "2000"));
    }

    /** Returns a factory whose clients omit a bootstrap server that is frozen now. Blocks for at most 2 s. */
    public KafkaClients withResponsiveBootstrapServers() {
        SiteEventLoops loops = retainEventLoops();
        Optional<String> bootstrapServers = loops.getService()
                .getResponsiveServers()
                .join()
                .map(servers -> servers.stream()
                        .map(server -> Utils.formatAddress(server.host(), server.port()))
                        .collect(Collectors.joining(",")));
        loops.release();
        return withAdjustment(properties -> bootstrapServers.ifPresent(
                servers -> properties.put(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG, servers)));
    }

    /**
     * Logs in with {@code renewedProperties}, which may differ from the site's only in credentials, and with the current content of
     * the files that they name. If a broker accepts that, all existing and future clients use them for new connections.
     *
     * @throws KafkaException if the login fails, in which case nothing changes
     */
    public void renewCredentials(Map<String, ?> renewedProperties) {
        JaasConfigs.reloadJaasFile();
        Map<String, Object> properties = new HashMap<>(renewedProperties);
        properties.put(
                RENEWAL_PROPERTY, siteProperties.get().get(RENEWAL_PROPERTY) instanceof Integer count ? count + 1 : 1);
        Admin admin = new KafkaClients(properties, systemTime).createAdmin("login");
        try {
            admin.describeCluster(new DescribeClusterOptions().timeoutMs((int) LOGIN_TIMEOUT.toMillis()))
                    .clusterId()
                    .get();
            siteProperties.set(Map.copyOf(properties));
        } catch (ExecutionException e) {
            throw new KafkaException(e.getCause());
        } catch (InterruptedException e) {
            throw new InterruptException(e);
        } finally {
            admin.close(Duration.ZERO);
        }
    }

    /** Returns a mutable copy of the client properties, with the client ID {@code sitemirror-<name>} by default. */
    public Map<String, Object> createProperties(String name) {
        Map<String, Object> properties = new HashMap<>(DEFAULT_PROPERTIES);
        properties.put(CommonClientConfigs.CLIENT_ID_CONFIG, "sitemirror-" + name);
        Map<String, Object> adjusted = new HashMap<>(siteProperties.get());
        adjustProperties.accept(adjusted);
        properties.putAll(adjusted);
        return properties;
    }

    public Admin createAdmin(String name) {
        return RenewedAdmin.createAdmin(() -> Admin.create(createAdminProperties(name)), this::watchReplacements);
    }

    /**
     * Returns a consumer without a group, which creates no topic and resets its position to the log start. After a
     * backward clock step or a renewal of the credentials, it throws a {@code WakeupException} so that the caller replaces it.
     */
    public KafkaConsumer<byte[], byte[]> createConsumer(
            String name, IsolationLevel isolation, Map<String, ?> overrides) {
        Map<String, Object> properties = createStockProperties(name);
        properties.remove(ConsumerConfig.GROUP_ID_CONFIG);
        // It has no effect without a group, but the consumer warns if it exceeds the idle timeout.
        properties.put(ConsumerConfig.MAX_POLL_INTERVAL_MS_CONFIG, 1);
        properties.put(ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, false);
        properties.put(ConsumerConfig.ISOLATION_LEVEL_CONFIG, isolation.toString());
        properties.put(ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, false);
        properties.put(ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "earliest");
        properties.putAll(overrides);
        return new KafkaConsumer<>(properties, new ByteArrayDeserializer(), new ByteArrayDeserializer()) {
            private final Cancellable watch = watchReplacements(closeTimeout -> wakeup());

            @Override
            public void close() {
                watch.cancel();
                super.close();
            }

            @Override
            public void close(CloseOptions options) {
                watch.cancel();
                super.close(options);
            }
        };
    }

    /** Returns a producer whose sends fail after a backward clock step, so that the caller replaces it. */
    public <K> KafkaProducer<K, byte[]> createProducer(Map<String, Object> properties, Serializer<K> keySerializer) {
        return new KafkaProducer<>(properties, keySerializer, new ByteArraySerializer()) {
            private final Cancellable watch =
                    ClockStepDetector.watchClock(systemTime, () -> super.close(Duration.ZERO));

            @Override
            public Future<RecordMetadata> send(ProducerRecord<K, byte[]> record) {
                try {
                    return super.send(record);
                } catch (IllegalStateException e) {
                    throw new KafkaException("The producer is closed", e);
                }
            }

            @Override
            public void close(Duration timeout) {
                watch.cancel();
                super.close(timeout);
            }
        };
    }

    /** Starts a thread named {@code name} with its own broker connections. */
    public KafkaEventLoop startEventLoop(String name) {
        KafkaEventLoop eventLoop = retainEventLoops().startEventLoop(name, () -> createProperties(name));
        eventLoop.execute(() -> eventLoop.getBrokerClient().setThrottleMonitor(throttles));
        return eventLoop;
    }

    /** Like {@link #startEventLoop}, for a thread that serves shards and runs until the worker stops. */
    public KafkaEventLoop startShardEventLoop(String name) {
        KafkaEventLoop eventLoop = startEventLoop(name);
        shardEventLoops.add(eventLoop);
        return eventLoop;
    }

    /** Returns the results of {@link #startShardEventLoop} so far. Thread-safe. */
    public List<Executor> getShardEventLoops() {
        return List.copyOf(shardEventLoops);
    }

    /** Returns the monitor of all event loops of this factory and of those that are derived from it. */
    public ThrottleMonitor getThrottleMonitor() {
        return throttles;
    }

    /** Returns the number of brokers that the controller has not fenced, or 0 before the first answer. */
    public synchronized int getBrokerCount() {
        return eventLoops == null ? 0 : eventLoops.getBrokerCount();
    }

    /** Returns whether this process or the brokers are so busy that even trivial requests queue. */
    public synchronized boolean isContended() {
        return eventLoops != null && eventLoops.getService().isContended();
    }

    private synchronized SiteEventLoops retainEventLoops() {
        if (eventLoops == null || !eventLoops.tryRetain()) {
            eventLoops = new SiteEventLoops(() -> createProperties("metadata"));
        }
        return eventLoops;
    }

    private KafkaClients withAdjustment(Consumer<Map<String, Object>> adjustment) {
        return new KafkaClients(siteProperties, adjustProperties.andThen(adjustment), systemTime, throttles);
    }

    /** After a clock step, the timeouts of pending calls are wrong, so those calls end at once. */
    private Cancellable watchReplacements(Consumer<Duration> replaceClient) {
        Map<String, ?> initialProperties = siteProperties.get();
        Cancellable clockWatch = ClockStepDetector.watchClock(systemTime, () -> replaceClient.accept(Duration.ZERO));
        Cancellable subscription = siteProperties.subscribe(Runnable::run, properties -> {
            if (!properties.equals(initialProperties)) {
                replaceClient.accept(LOGIN_TIMEOUT);
            }
        });
        return () -> {
            clockWatch.cancel();
            subscription.cancel();
        };
    }

    private Map<String, Object> createAdminProperties(String name) {
        Map<String, Object> properties = createStockProperties(name);
        properties.putIfAbsent(CommonClientConfigs.METRIC_REPORTER_CLASSES_CONFIG, "");
        // An unused Admin closes its idle connections only when a metadata refresh wakes its thread.
        properties.putIfAbsent(CommonClientConfigs.METADATA_MAX_AGE_CONFIG, IDLE_MARGIN_MS);
        return properties;
    }

    /** A stock client keeps its bootstrap connection until that is idle, as which it also counts a slow request. */
    private Map<String, Object> createStockProperties(String name) {
        Map<String, Object> properties = createProperties(name);
        long requestTimeoutMs = (Integer) ConfigDef.parseType(
                CommonClientConfigs.REQUEST_TIMEOUT_MS_CONFIG,
                properties.get(CommonClientConfigs.REQUEST_TIMEOUT_MS_CONFIG),
                ConfigDef.Type.INT);
        properties.putIfAbsent(CommonClientConfigs.CONNECTIONS_MAX_IDLE_MS_CONFIG, requestTimeoutMs + IDLE_MARGIN_MS);
        return properties;
    }
}
