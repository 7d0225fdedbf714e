package io.sitemirror.gateway.api;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.util.concurrent.DefaultEventExecutor;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.sitemirror.gateway.log.FetchedPartition;
import io.sitemirror.gateway.log.LogAccess;
import io.sitemirror.gateway.log.PartitionLog;
import io.sitemirror.gateway.log.SearchingLookup;
import io.sitemirror.gateway.monitoring.Monitor;
import io.sitemirror.gateway.numbering.Namespace;
import io.sitemirror.gateway.numbering.VirtualNodes;
import io.sitemirror.gateway.site.ClientPositions;
import io.sitemirror.gateway.site.KnownProducers;
import io.sitemirror.gateway.site.MemberRegistry;
import io.sitemirror.gateway.site.MovedConsumers;
import io.sitemirror.gateway.site.PartitionDirectory;
import io.sitemirror.gateway.site.PendingResets;
import io.sitemirror.gateway.site.SiteContext;
import io.sitemirror.gateway.site.Workers;
import io.sitemirror.gateway.testing.SimulatedLog;
import io.sitemirror.gateway.transport.BrokerChannel;
import io.sitemirror.gateway.transport.Frame;
import io.sitemirror.gateway.transport.Request;
import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.proto.GatewayAnswer;
import io.sitemirror.worker.proto.GatewayQuery;
import io.sitemirror.worker.proto.GroupStart;
import io.sitemirror.worker.proto.GroupStartQuery;
import io.sitemirror.worker.proto.PartitionStart;
import io.sitemirror.worker.route.Route;
import io.sitemirror.worker.route.SiteSlots;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ApiMessageType;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponsePartition;
import org.apache.kafka.common.message.OffsetCommitResponseData.OffsetCommitResponseTopic;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartition;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseTopic;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;

/** East, with one broker, one origin partition of {@code orders} and one copy of North's. All calls are on one thread. */
final class SimulatedSite implements BrokerChannel, Workers, LogAccess {
    static final int BROKER_ID = 5;
    static final int COPY_PARTITION = 0;
    static final int ORIGIN_PARTITION = 1;
    static final TopicPartition LOCAL_COPY = new TopicPartition("north.orders", 0);
    static final TopicPartition LOCAL_ORIGIN = new TopicPartition("orders", 0);
    static final Route ROUTE =
            new Route("default", 4, "east", new SiteSlots(7, List.of("north", "east", "harbor")), 0, 3);

    private static final ScheduledExecutorService EXECUTOR =
            new DefaultEventExecutor(new DefaultThreadFactory("session", true));

    final SimulatedLog origin = new SimulatedLog(false);
    final SimulatedLog copy = new SimulatedLog(true);
    final Map<TopicPartition, OffsetCommitRequestPartition> commits = new HashMap<>();
    final Set<String> deniedTopics = new HashSet<>();
    final List<ApiMessage> requests = new ArrayList<>();
    final List<ByteBuf> responseBuffers = new ArrayList<>();
    final MemberRegistry members = new MemberRegistry(() -> this.memberTimeNanos);
    final List<PendingResets.Reset> storedResets = new ArrayList<>();
    PendingResets resets = createResets();
    ClientPositions clientPositions = new ClientPositions(1 << 20);
    final SimulatedProducerStates producerStates = new SimulatedProducerStates();
    MovedConsumers movedConsumers = new MovedConsumers();
    KnownProducers producers = createProducers();
    final GroupStart.Builder group = GroupStart.newBuilder();

    /** Changes the workers' answer about a partition, which by default is that the broker's offset is current. */
    Consumer<PartitionStart.Builder> startEditor = start -> {};

    /** The error of each request that names a member. */
    Errors memberError = Errors.NONE;

    /** Whether Harbor has {@code orders} too. */
    boolean hasThirdOrigin;

    /** The leader of the origin partition, or -1. */
    int originLeaderId = BROKER_ID;

    /** The leader of the copy, or -1. */
    int copyLeaderId = BROKER_ID;

    /** Whether the workers mirror the origin. Otherwise, no lookup in it succeeds. */
    boolean originMirrored = true;

    boolean originExists = true;
    Uuid copyTopicId = new Uuid(5, 5);
    short maxCommitVersion = 10;
    long memberTimeNanos;
    long ageMs = 60_000;
    long resetTimeMs;
    boolean resetsLoaded = true;
    boolean resetsWritable = true;
    Errors consumerGroupError = Errors.GROUP_ID_NOT_FOUND;
    Errors fetchError = Errors.NONE;
    boolean reversesFetchResponses;
    boolean authenticated = true;
    boolean mayCommit = true;
    GroupStartQuery lastQuery;

    private final Namespace namespace = new Namespace(ROUTE.slots(), "east");
    private final PartitionDirectory partitions = new PartitionDirectory(
            namespace, (partition, leaderEpoch) -> getLog(partition.topic()), () -> completedFuture(null));

    SimulatedSite() {
        refreshMetadata();
    }

    void refreshMetadata() {
        partitions.applyMetadata(describeTopics(new MetadataRequestData().setTopics(null)));
    }

    /** Gives later sessions the resets of a gateway that has just started. */
    void reloadResets() {
        resets = createResets();
        storedResets.forEach(resets::applyReset);
    }

    private PendingResets createResets() {
        PendingResets.Store store = new PendingResets.Store() {
            @Override
            public void writeReset(PendingResets.Reset reset) {
                if (resetsWritable) {
                    storedResets.add(reset);
                    resets.applyReset(reset);
                }
            }

            @Override
            public boolean isLoaded() {
                return resetsLoaded;
            }
        };
        return new PendingResets(store, () -> resetTimeMs);
    }

    KnownProducers createProducers() {
        return new KnownProducers((brokerId, partition) -> producerStates.describeProducers(partition));
    }

    MemberMetadata createMemberMetadata() {
        return new MemberMetadata(namespace, partitions);
    }

    ClientSession openSession(ListenerRole role, int brokerId) {
        return openSession(role, brokerId, ROUTE);
    }

    ClientSession openSession(ListenerRole role, int brokerId, Route route) {
        SiteContext site = new SiteContext(
                namespace,
                partitions,
                new SearchingLookup(this),
                this,
                members,
                resets,
                clientPositions,
                movedConsumers,
                producers,
                System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(ageMs));
        AdvertisedNodes nodes = new AdvertisedNodes(new VirtualNodes(new HostPort("gateway", 9_000), 10));
        return new ClientSession(
                new SessionContext(route, site, role, nodes, brokerId, this, new Monitor(System::nanoTime)), true);
    }

    /** Passes the request and the response through their encodings. */
    @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"}) // The API determines the response type.
    static <T extends ApiMessage> T callSession(ClientSession session, ApiMessage request, int version)
            throws Exception {
        return (T) callSession(session, encodeRequest(request, version));
    }

    static ApiMessage callSession(ClientSession session, ByteBuffer frame)
            throws ExecutionException, InterruptedException, TimeoutException {
        return startCall(session, frame).get(40, TimeUnit.SECONDS);
    }

    /** Returns when the sessions have done all that needs no timer. */
    static void awaitIdleSessions() {
        CompletableFuture.runAsync(() -> {}, EXECUTOR).join();
    }

    static CompletableFuture<ApiMessage> startCall(ClientSession session, ByteBuffer frame) {
        return CompletableFuture.supplyAsync(() -> session.handleRequest(Request.parse(frame)), EXECUTOR)
                .thenCompose(reply -> reply)
                .thenApply(reply -> {
                    if (reply.source() != null) {
                        reply.source().release();
                    }
                    return reply.body() == null
                            ? null
                            : copyMessage(reply.body(), reply.version(), ApiMessageType::newResponse);
                });
    }

    static ByteBuffer encodeRequest(ApiMessage request, int version) {
        RequestHeader header = new RequestHeader(ApiKeys.forId(request.apiKey()), (short) version, "test", 1);
        return RequestUtils.serialize(header.data(), header.headerVersion(), request, (short) version);
    }

    @Override
    public CompletableFuture<Response> sendRetainedRequest(ApiMessage request, int version, String clientId) {
        ApiMessage received = copyMessage(request, (short) version, ApiMessageType::newRequest);
        requests.add(received);
        ByteBuffer response = MessageUtil.toByteBufferAccessor(answerRequest(received), (short) version)
                .buffer();
        ByteBuf buffer = Unpooled.buffer(1);
        responseBuffers.add(buffer);
        return completedFuture(new Response(response, new Frame(buffer)));
    }

    @Override
    public CompletableFuture<Void> sendOneWayRequest(ApiMessage request, int version, String clientId) {
        requests.add(request);
        return completedFuture(null);
    }

    @Override
    public ScheduledExecutorService getExecutor() {
        return EXECUTOR;
    }

    @Override
    public void close() {}

    @Override
    public CompletableFuture<GatewayAnswer> sendQuery(GatewayQuery.Builder query) {
        lastQuery = query.getGroup();
        GroupStart.Builder result = group.clone();
        for (GroupStartQuery.Topic topic : query.getGroup().getTopicsList()) {
            OffsetCommitRequestPartition commit = commits.get(new TopicPartition(topic.getName(), 0));
            startEditor.accept(result.addPartitionsBuilder()
                    .setCommittedOffset(commit == null ? -1 : commit.committedOffset())
                    .setExcluded(topic.getName().equals("orders") && !originMirrored));
        }
        return completedFuture(GatewayAnswer.newBuilder().setGroup(result).build());
    }

    /** Sets the group's offset in the copy, as a translation does. */
    void storeCopyOffset(long offset) {
        commits.put(LOCAL_COPY, new OffsetCommitRequestPartition().setCommittedOffset(offset));
    }

    void storeOriginOffset(long offset, int leaderEpoch) {
        commits.put(
                LOCAL_ORIGIN,
                new OffsetCommitRequestPartition().setCommittedOffset(offset).setCommittedLeaderEpoch(leaderEpoch));
    }

    long getOriginOffset() {
        return commits.get(LOCAL_ORIGIN).committedOffset();
    }

    long getCopyOffset() {
        return commits.get(LOCAL_COPY).committedOffset();
    }

    @Override
    public CompletableFuture<Long> fetchStartOffset(PartitionLog log) {
        return log.getLeaderId() < 0 || (!log.isCopy() && !originMirrored)
                ? failedFuture(new KafkaException(log + " is not readable"))
                : getLog(log.getPartition().topic()).fetchStartOffset(log);
    }

    @Override
    public CompletableFuture<Long> fetchHighWatermark(PartitionLog log) {
        return getLog(log.getPartition().topic()).fetchHighWatermark(log);
    }

    @Override
    public CompletableFuture<Long> fetchEpochEnd(PartitionLog log, int leaderEpoch) {
        return getLog(log.getPartition().topic()).fetchEpochEnd(log, leaderEpoch);
    }

    @Override
    public CompletableFuture<ByteBuffer> readBatches(PartitionLog log, long offset) {
        return getLog(log.getPartition().topic()).readBatches(log, offset);
    }

    private Map<String, Uuid> getTopicIds() {
        Map<String, Uuid> ids =
                new HashMap<>(Map.of("orders", SimulatedLog.getTopicId(0), "north.orders", copyTopicId));
        if (hasThirdOrigin) {
            ids.put("harbor.orders", new Uuid(7, 7));
        }
        if (!originExists) {
            ids.remove("orders");
        }
        return ids;
    }

    private SimulatedLog getLog(String topic) {
        return topic.equals("orders") ? origin : copy;
    }

    private static ApiMessage copyMessage(
            ApiMessage message, short version, Function<ApiMessageType, ApiMessage> factory) {
        ApiMessage result = factory.apply(ApiMessageType.fromApiKey(message.apiKey()));
        result.read(MessageUtil.toByteBufferAccessor(message, version), version);
        return result;
    }

    private ApiMessage answerRequest(ApiMessage request) {
        return switch (ApiKeys.forId(request.apiKey())) {
            case METADATA -> authenticated ? describeTopics((MetadataRequestData) request) : new MetadataResponseData();
            case FETCH -> fetchRecords((FetchRequestData) request);
            case LIST_OFFSETS -> listOffsets((ListOffsetsRequestData) request);
            case OFFSET_COMMIT -> commitOffsets((OffsetCommitRequestData) request);
            case OFFSET_FETCH -> fetchOffsets((OffsetFetchRequestData) request);
            case FIND_COORDINATOR ->
                new FindCoordinatorResponseData().setNodeId(BROKER_ID).setHost("broker");
            case CONSUMER_GROUP_HEARTBEAT ->
                new ConsumerGroupHeartbeatResponseData().setErrorCode(consumerGroupError.code());
            case CONSUMER_GROUP_DESCRIBE ->
                new ConsumerGroupDescribeResponseData()
                        .setGroups(List.of(new ConsumerGroupDescribeResponseData.DescribedGroup()
                                .setMembers(List.of(new ConsumerGroupDescribeResponseData.Member()
                                        .setMemberId("member")
                                        .setSubscribedTopicNames(List.of("north.orders", "orders"))))));
            case INIT_PRODUCER_ID -> new InitProducerIdResponseData().setProducerId(9);
            case HEARTBEAT -> new HeartbeatResponseData().setErrorCode(memberError.code());
            case JOIN_GROUP ->
                ((JoinGroupRequestData) request).memberId().isEmpty()
                        ? new JoinGroupResponseData()
                                .setErrorCode(Errors.MEMBER_ID_REQUIRED.code())
                                .setMemberId("successor")
                        : new JoinGroupResponseData().setErrorCode(memberError.code());
            case PRODUCE -> producerStates.appendBatches((ProduceRequestData) request);
            case API_VERSIONS -> listVersions();
            default -> ApiMessageType.fromApiKey(request.apiKey()).newResponse();
        };
    }

    private ApiVersionsResponseData listVersions() {
        ApiVersionsResponseData response = new ApiVersionsResponseData()
                .setApiKeys(ApiVersionsResponse.collectApis(
                        ApiMessageType.ListenerType.BROKER, ApiKeys.clientApis(), false));
        response.apiKeys().find(ApiKeys.OFFSET_COMMIT.id).setMaxVersion(maxCommitVersion);
        return response;
    }

    private MetadataResponseData describeTopics(MetadataRequestData request) {
        MetadataResponseData response = new MetadataResponseData().setClusterId("east");
        response.brokers()
                .add(new MetadataResponseBroker()
                        .setNodeId(BROKER_ID)
                        .setHost("broker")
                        .setPort(1));
        for (String name : request.topics() == null
                ? getTopicIds().keySet()
                : request.topics().stream().map(MetadataRequestTopic::name).toList()) {
            MetadataResponseTopic topic = new MetadataResponseTopic().setName(name);
            if (deniedTopics.contains(name)) {
                topic.setErrorCode(Errors.TOPIC_AUTHORIZATION_FAILED.code());
            } else if (getTopicIds().containsKey(name)) {
                topic.setTopicId(getTopicIds().get(name))
                        .partitions()
                        .add(new MetadataResponsePartition()
                                .setLeaderId(name.equals("orders") ? originLeaderId : copyLeaderId)
                                .setLeaderEpoch(getLog(name).openLog().getLeaderEpoch()));
            } else {
                topic.setErrorCode(Errors.UNKNOWN_TOPIC_OR_PARTITION.code());
            }
            response.topics().add(topic);
        }
        return response;
    }

    private FetchResponseData fetchRecords(FetchRequestData request) {
        FetchResponseData response = new FetchResponseData();
        for (FetchTopic topic : request.topics()) {
            SimulatedLog log = topic.topicId().equals(getTopicIds().get("orders")) ? origin : copy;
            PartitionData result = fetchError == Errors.NONE
                    ? toMessage(log.fetchPartition(topic.partitions().get(0).fetchOffset()))
                    : new PartitionData().setErrorCode(fetchError.code());
            response.responses()
                    .add(
                            reversesFetchResponses ? 0 : response.responses().size(),
                            new FetchableTopicResponse()
                                    .setTopicId(topic.topicId())
                                    .setPartitions(List.of(result)));
        }
        return response;
    }

    static PartitionData toMessage(FetchedPartition partition) {
        return new PartitionData()
                .setErrorCode(partition.errorCode)
                .setHighWatermark(partition.highWatermark)
                .setLastStableOffset(partition.lastStableOffset)
                .setLogStartOffset(partition.logStartOffset)
                .setAbortedTransactions(partition.abortedTransactions)
                .setRecords(MemoryRecords.readableRecords(partition.records));
    }

    private ListOffsetsResponseData listOffsets(ListOffsetsRequestData request) {
        return new ListOffsetsResponseData()
                .setTopics(request.topics().stream()
                        .map(topic -> new ListOffsetsTopicResponse()
                                .setName(topic.name())
                                .setPartitions(List.of(new ListOffsetsPartitionResponse()
                                        .setOffset(
                                                topic.partitions().get(0).timestamp()
                                                                == ListOffsetsRequest.EARLIEST_TIMESTAMP
                                                        ? getLog(topic.name())
                                                                .fetchStartOffset(null)
                                                                .join()
                                                        : getLog(topic.name()).getEndOffset()))))
                        .toList());
    }

    private OffsetCommitResponseData commitOffsets(OffsetCommitRequestData request) {
        OffsetCommitResponseData response = new OffsetCommitResponseData();
        for (OffsetCommitRequestTopic topic : request.topics()) {
            String name = getTopicIds().keySet().stream()
                    .filter(candidate -> candidate.equals(topic.name())
                            || getTopicIds().get(candidate).equals(topic.topicId()))
                    .findFirst()
                    .orElse(null);
            Errors knownMemberError = request.memberId().equals("member") ? memberError : Errors.UNKNOWN_MEMBER_ID;
            Errors groupError = !mayCommit
                    ? Errors.GROUP_AUTHORIZATION_FAILED
                    : request.memberId().isEmpty() ? Errors.NONE : knownMemberError;
            Errors error = name == null ? Errors.UNKNOWN_TOPIC_ID : groupError;
            if (error == Errors.NONE) {
                commits.put(new TopicPartition(name, 0), topic.partitions().get(0));
            }
            response.topics()
                    .add(new OffsetCommitResponseTopic()
                            .setName(topic.name())
                            .setTopicId(topic.topicId())
                            .setPartitions(List.of(new OffsetCommitResponsePartition().setErrorCode(error.code()))));
        }
        return response;
    }

    private OffsetFetchResponseData fetchOffsets(OffsetFetchRequestData request) {
        OffsetFetchResponseData response = new OffsetFetchResponseData();
        for (OffsetFetchRequestTopic topic :
                Objects.requireNonNullElseGet(request.topics(), this::listCommittedTopics)) {
            OffsetFetchResponseTopic result = new OffsetFetchResponseTopic().setName(topic.name());
            for (int index : topic.partitionIndexes()) {
                OffsetCommitRequestPartition commit = commits.getOrDefault(
                        new TopicPartition(topic.name(), index),
                        new OffsetCommitRequestPartition().setCommittedOffset(-1));
                result.partitions()
                        .add(new OffsetFetchResponsePartition()
                                .setPartitionIndex(index)
                                .setCommittedOffset(commit.committedOffset())
                                .setCommittedLeaderEpoch(commit.committedLeaderEpoch())
                                .setMetadata(commit.committedMetadata())
                                .setErrorCode(
                                        deniedTopics.contains(topic.name())
                                                ? Errors.TOPIC_AUTHORIZATION_FAILED.code()
                                                : Errors.NONE.code()));
            }
            response.topics().add(result);
        }
        return response;
    }

    private List<OffsetFetchRequestTopic> listCommittedTopics() {
        return commits.keySet().stream()
                .map(partition -> new OffsetFetchRequestTopic()
                        .setName(partition.topic())
                        .setPartitionIndexes(List.of(partition.partition())))
                .toList();
    }
}
