package io.sitemirror.testbed.gateway;

import static io.sitemirror.testbed.launcher.Testbed.NORTH;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sitemirror.gateway.Gateway;
import io.sitemirror.gateway.ListenerOptions;
import io.sitemirror.gateway.api.ListenerRole;
import io.sitemirror.gateway.numbering.VirtualNodes;
import io.sitemirror.gateway.route.RouteSwitch;
import io.sitemirror.gateway.site.Deployment;
import io.sitemirror.testbed.launcher.Testbed;
import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.route.Route;
import io.sitemirror.worker.route.SiteSlots;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * A gateway with its own route and topic, and stock clients that run through it. Each origin has another partition count,
 * and East lacks the topic. An idempotent producer writes through the gateway throughout.
 */
final class GatewayFixture implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofSeconds(90);
    static final int WRITE_INTERVAL_MS = 20;

    private static final int NODES_PER_SITE = 3;
    private static final int LISTENER_PORT_COUNT = 2 + 3 * NODES_PER_SITE;
    /** Below the ephemeral range, and below the ports of testbeds. */
    private static final int FIRST_PORT = 27_000;

    private final Set<String> acknowledgedValues = ConcurrentHashMap.newKeySet();
    private final Queue<Exception> writeFailures = new ConcurrentLinkedQueue<>();
    private final List<RunningGroup> groups = new ArrayList<>();
    private final ScheduledExecutorService writer = Executors.newSingleThreadScheduledExecutor();
    private final AtomicInteger valueCount = new AtomicInteger();
    private final Testbed testbed;
    private final String name;
    private final Deployment deployment;
    private final List<Gateway> gateways = new ArrayList<>();
    private final int gatewayCount;
    private final int port;
    private volatile boolean writing;
    private Gateway minorityGateway;
    private KafkaProducer<String, String> producer;

    /** {@code name} is that of the route and the topic, and the prefix of the groups. */
    GatewayFixture(Testbed testbed, String name) throws Exception {
        this(testbed, name, 1);
    }

    /** Each gateway advertises its own address. */
    GatewayFixture(Testbed testbed, String name, int gatewayCount) throws Exception {
        this.gatewayCount = gatewayCount;
        this.testbed = testbed;
        this.name = name;
        deployment = new Deployment(testbed.getConfigFile());
        createTopic(NORTH, 3);
        createTopic(Testbed.HARBOR, 2);
        port = IntStream.iterate(FIRST_PORT, first -> first + 2 * LISTENER_PORT_COUNT)
                .filter(first ->
                        IntStream.range(first, first + 2 * LISTENER_PORT_COUNT).allMatch(GatewayFixture::isPortFree))
                .findFirst()
                .orElseThrow();
        for (int index = 0; index < gatewayCount; index++) {
            gateways.add(createGateway(index));
        }
        switchRoute(NORTH);
        for (String site : Testbed.SITES) {
            try (Admin admin = createAdmin(site)) {
                await().atMost(TIMEOUT)
                        .until(() -> admin.listTopics().names().get().stream()
                                        .filter(topic -> topic.equals(name) || topic.endsWith("." + name))
                                        .count()
                                == 2);
            }
        }
    }

    String getName() {
        return name;
    }

    String getConsumerAddress() {
        return listAddresses(port);
    }

    RunningGroup getGroup(RunningGroup.Kind kind) {
        return groups.stream()
                .filter(group -> group.getKind() == kind)
                .findAny()
                .orElseThrow();
    }

    List<RunningGroup> getGroups() {
        return groups;
    }

    Set<String> getAcknowledgedValues() {
        return acknowledgedValues;
    }

    /** Starts one group of each kind with {@code auto.offset.reset=latest}, and returns once each reads North's partitions. */
    void startGroups(boolean readsHarbor) throws Exception {
        for (RunningGroup.Kind kind : RunningGroup.Kind.values()) {
            if (kind.isAvailable()) {
                groups.add(new RunningGroup(kind, getConsumerAddress(), name + "-" + kind, name));
            }
        }
        awaitRejoin(NORTH);
        await().atMost(TIMEOUT).until(() -> {
            acknowledgedValues.clear();
            writeDirectly(NORTH, 3);
            if (readsHarbor) {
                writeDirectly(Testbed.HARBOR, 2);
            }
            Thread.sleep(RunningGroup.COMMIT_INTERVAL_MS);
            return groups.stream().allMatch(group -> group.getValues().containsAll(acknowledgedValues));
        });
    }

    /** Starts the groups and the producer, and returns once Harbor has a position of each group in each partition. */
    void startClients() throws Exception {
        startGroups(true);
        startWrites();
        awaitDelivery();

        for (RunningGroup group : groups) {
            try (Admin admin = createAdmin(Testbed.HARBOR)) {
                await().atMost(TIMEOUT)
                        .until(() -> admin
                                        .listConsumerGroupOffsets(group.toString())
                                        .partitionsToOffsetAndMetadata()
                                        .get()
                                        .values()
                                        .stream()
                                        .filter(offset -> offset != null && offset.offset() > 0)
                                        .count()
                                == 5);
            }
        }
        printResults("start");
    }

    void startWrites() {
        producer = createProducer(Map.of("bootstrap.servers", listAddresses(port + LISTENER_PORT_COUNT)));
        writing = true;
        writer.scheduleWithFixedDelay(this::writeThroughGateway, 0, WRITE_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }

    /** Returns once all writes through the gateway are acknowledged. */
    void pauseWrites() throws Exception {
        writing = false;
        writer.submit(producer::flush).get();
    }

    void switchRoute(String site) throws Exception {
        switchRoute(site, null);
    }

    /** {@code readinessTimeout} is null for a forced switch. */
    void switchRoute(String site, Duration readinessTimeout) throws Exception {
        Route route = storeRoute(site, readinessTimeout);
        await().atMost(TIMEOUT)
                .until(() -> gateways.stream().allMatch(gateway -> route.equals(gateway.getServedRoute())));
        awaitRejoin(site);
    }

    /** Like {@link #switchRoute}, without waiting for the gateways and the groups. */
    Route storeRoute(String site, Duration readinessTimeout) throws Exception {
        return new RouteSwitch(deployment, readinessTimeout)
                .switchRoute(name, site, SiteSlots.DEFAULT_SLOT_COUNT)
                .route();
    }

    /** Waits until a direct consumer of a local topic has read {@code values}. */
    void awaitCopy(String site, String topic, Collection<String> values) {
        Set<String> missingValues = new HashSet<>(values);
        try (var consumer = createReader(site, topic)) {
            await().atMost(TIMEOUT).pollInSameThread().untilAsserted(() -> {
                consumer.poll(Duration.ofMillis(100)).forEach(record -> missingValues.remove(record.value()));
                assertThat(missingValues)
                        .as("the values that %s lacks at %s", topic, site)
                        .isEmpty();
            });
        }
    }

    /** Waits until the subscribed groups have members at {@code site}. Until then they read on from their positions in memory. */
    void awaitRejoin(String site) {
        try (Admin admin = createAdmin(site)) {
            Map<String, Integer> memberCounts = groups.stream()
                    .filter(group -> group.getKind() != RunningGroup.Kind.ASSIGN)
                    .collect(Collectors.toMap(RunningGroup::toString, group -> group.getKind().memberCount));
            await().atMost(TIMEOUT)
                    .ignoreExceptions()
                    .until(() -> admin.describeConsumerGroups(memberCounts.keySet()).all().get().values().stream()
                            .allMatch(group -> group.groupState() == GroupState.STABLE
                                    && group.members().size() == memberCounts.get(group.groupId())));
        }
    }

    /** Starts a gateway that follows another route to {@code site}, as one does that has missed a switch, and returns its address. */
    String startMinorityGateway(String site) throws Exception {
        new RouteSwitch(deployment, null).switchRoute(name + "-minority", site, SiteSlots.DEFAULT_SLOT_COUNT);
        HostPort address = getAddress(gatewayCount, port);
        minorityGateway = new Gateway(
                deployment, name + "-minority", List.of(createListener(ListenerRole.CONSUMERS, address)), 2);
        return address.toString();
    }

    /** Returns why the first gateway's {@code /ready} fails, or null. */
    String getUnreadyReason() {
        return gateways.get(0).getStatus().unreadyReason();
    }

    void stopGateway(int index) {
        gateways.get(index).close();
    }

    void startGateway(int index) throws IOException {
        gateways.set(index, createGateway(index));
    }

    void createTopic(String site, int partitionCount) {
        try (Admin admin = createAdmin(site)) {
            await().atMost(TIMEOUT)
                    .ignoreExceptions()
                    .untilAsserted(() -> admin.createTopics(List.of(new NewTopic(name, partitionCount, (short) 1)))
                            .all()
                            .get());
        }
    }

    /** Returns the sum of a local topic's end offsets, which also count markers. */
    long countRecords(String site, String topic) {
        try (var consumer = new KafkaConsumer<>(
                Map.of("bootstrap.servers", testbed.getBootstrapServers(site)),
                new StringDeserializer(),
                new StringDeserializer())) {
            return consumer
                    .endOffsets(consumer.partitionsFor(topic).stream()
                            .map(partition -> new TopicPartition(topic, partition.partition()))
                            .toList())
                    .values()
                    .stream()
                    .mapToLong(Long::longValue)
                    .sum();
        }
    }

    /** Writes to all partitions in turn, and returns the values. */
    List<String> writeDirectly(String site, int count) throws Exception {
        return writeRecords(site, count, 0);
    }

    /** Writes records with 1 KB that the link cannot compress. */
    void writeBacklog(String site, int count) throws Exception {
        writeRecords(site, count, 1_000);
    }

    private List<String> writeRecords(String site, int count, int paddingBytes) throws Exception {
        try (KafkaProducer<String, String> direct =
                createProducer(Map.of("bootstrap.servers", testbed.getBootstrapServers(site)))) {
            List<String> values = sendValues(direct, "direct", count, paddingBytes);
            acknowledgedValues.addAll(values);
            return values;
        }
    }

    /** Writes compressed transactions, of which every second one is aborted. */
    void writeTransactions(String site, int transactionCount) throws Exception {
        try (KafkaProducer<String, String> direct = createProducer(Map.of(
                "bootstrap.servers",
                testbed.getBootstrapServers(site),
                "transactional.id",
                name,
                "compression.type",
                "zstd"))) {
            direct.initTransactions();
            for (int index = 0; index < transactionCount; index++) {
                direct.beginTransaction();
                if (index % 2 == 0) {
                    acknowledgedValues.addAll(sendValues(direct, "committed", 9, 0));
                    direct.commitTransaction();
                } else {
                    sendValues(direct, "aborted", 9, 0);
                    direct.abortTransaction();
                }
            }
        }
    }

    /** Waits until every group has received a new write through the gateway, unless those are paused, and all earlier writes. */
    void awaitDelivery() {
        awaitWrites();
        awaitValues(Set.copyOf(acknowledgedValues));
    }

    /** Like {@link #awaitDelivery}, for the writes that {@code site} has stored. A site that is cut off can strand its last ones. */
    void awaitDeliveryFrom(String site) {
        awaitWrites();
        List<String> values = new ArrayList<>();
        try (var consumer = createReader(site, name)) {
            Map<TopicPartition, Long> endOffsets = consumer.endOffsets(consumer.assignment());
            await().atMost(TIMEOUT).pollInSameThread().until(() -> {
                consumer.poll(Duration.ofMillis(100)).forEach(record -> values.add(record.value()));
                return endOffsets.entrySet().stream()
                        .allMatch(end -> consumer.position(end.getKey()) >= end.getValue());
            });
        }
        assertThat(values).anyMatch(value -> value.startsWith("gateway"));
        awaitValues(values);
    }

    private void awaitWrites() {
        int count = acknowledgedValues.size();
        await().atMost(TIMEOUT).until(() -> !writing || acknowledgedValues.size() > count + 10);
    }

    /** Returns a consumer at the start of all partitions of a local topic. */
    private KafkaConsumer<String, String> createReader(String site, String topic) {
        var consumer = new KafkaConsumer<>(
                Map.of("bootstrap.servers", testbed.getBootstrapServers(site), "auto.offset.reset", "earliest"),
                new StringDeserializer(),
                new StringDeserializer());
        consumer.assign(consumer.partitionsFor(topic).stream()
                .map(partition -> new TopicPartition(topic, partition.partition()))
                .toList());
        return consumer;
    }

    void awaitValues(Collection<String> values) {

        await().atMost(TIMEOUT)
                .untilAsserted(() -> groups.forEach(group -> assertThat(values.stream()
                                .filter(value -> !group.getValues().contains(value))
                                .sorted()
                                .toList())
                        .as("the values that %s has not received", group)
                        .isEmpty()));
        groups.forEach(group -> assertThat(group.getValues())
                .as("the values of %s", group)
                .noneMatch(value -> value.startsWith("aborted")));
        assertThat(writeFailures).isEmpty();
    }

    /** Prints each group's repeats and its longest pause since the previous call, and returns the repeats. */
    Map<RunningGroup, Integer> printResults(String step) {
        Map<RunningGroup, Integer> repeatCounts = new LinkedHashMap<>();
        for (RunningGroup group : groups) {
            repeatCounts.put(group, group.takeRepeatCount());
            System.out.printf(
                    "RESULT %s: %s repeats=%d pause_ms=%d%n",
                    step, group, repeatCounts.get(group), group.takeMaxPause().toMillis());
        }
        return repeatCounts;
    }

    Admin createAdmin(String site) {
        return Admin.create(Map.of("bootstrap.servers", testbed.getBootstrapServers(site)));
    }

    @Override
    public void close() {
        writer.shutdownNow();
        groups.parallelStream().forEach(RunningGroup::close);
        if (producer != null) {
            producer.close(Duration.ZERO);
        }
        gateways.forEach(Gateway::close);
        if (minorityGateway != null) {
            minorityGateway.close();
        }
    }

    private String listAddresses(int listenerPort) {
        return IntStream.range(0, gatewayCount)
                .mapToObj(index -> getAddress(index, listenerPort).toString())
                .collect(Collectors.joining(","));
    }

    private static HostPort getAddress(int gatewayIndex, int listenerPort) {
        return new HostPort("127.0.0." + (1 + gatewayIndex), listenerPort);
    }

    private Gateway createGateway(int index) throws IOException {
        return new Gateway(
                deployment,
                name,
                List.of(
                        createListener(ListenerRole.CONSUMERS, getAddress(index, port)),
                        createListener(ListenerRole.PRODUCERS, getAddress(index, port + LISTENER_PORT_COUNT))),
                2);
    }

    private void writeThroughGateway() {
        if (writing) {
            String value = "gateway-" + valueCount.incrementAndGet();
            // Every site's topic has these two partitions.
            producer.send(new ProducerRecord<>(name, valueCount.get() % 2, null, value), (metadata, failure) -> {
                if (failure == null) {
                    acknowledgedValues.add(value);
                } else {
                    writeFailures.add(failure);
                }
            });
        }
    }

    private List<String> sendValues(KafkaProducer<String, String> direct, String prefix, int count, int paddingBytes)
            throws Exception {
        int partitionCount = direct.partitionsFor(name).size();
        List<String> values = new ArrayList<>();
        List<Future<RecordMetadata>> results = new ArrayList<>();
        for (int index = 0; index < count; index++) {
            values.add(prefix + "-" + valueCount.incrementAndGet());
            byte[] padding = new byte[paddingBytes];
            ThreadLocalRandom.current().nextBytes(padding);
            ProducerRecord<String, String> record =
                    new ProducerRecord<>(name, index % partitionCount, null, values.get(index));
            record.headers().add("padding", padding);
            results.add(direct.send(record));
        }
        for (var result : results) {
            result.get();
        }
        return values;
    }

    private static KafkaProducer<String, String> createProducer(Map<String, Object> properties) {
        return new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer());
    }

    private static ListenerOptions createListener(ListenerRole role, HostPort address) {
        return new ListenerOptions(role, address, new VirtualNodes(address, NODES_PER_SITE), null);
    }

    private static boolean isPortFree(int candidate) {
        try (ServerSocket unused = new ServerSocket(candidate, 1, InetAddress.getLoopbackAddress())) {
            return true;
        } catch (IOException e) {
            return false;
        }
    }
}
