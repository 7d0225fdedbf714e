package io.sitemirror.gateway.api;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.sitemirror.gateway.transport.Reply;
import io.sitemirror.gateway.transport.Request;
import io.sitemirror.gateway.transport.RequestHandler;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;

/** Dispatches the requests of one client connection. Until the broker has accepted the client, it relays only SASL. */
public final class ClientSession implements RequestHandler {
    private final SessionPositions positions = new SessionPositions();
    private final ClientSoftware software = new ClientSoftware();
    private final SessionContext context;
    private final MetadataHandler metadata;
    private final FetchHandler fetches;
    private final ListOffsetsHandler offsetLists;
    private final OffsetCommitHandler commits;
    private final OffsetFetchHandler offsetFetches;
    private final ClassicGroupHandler classicGroups;
    private final ConsumerGroupHandler consumerGroups;
    private final ProduceHandler produces;
    private final SaslRelay sasl;
    private boolean authenticated;

    public ClientSession(SessionContext context, boolean requiresSasl) {
        this.context = context;
        authenticated = !requiresSasl;
        metadata = new MetadataHandler(context);
        TopicAccess access = new TopicAccess(metadata);
        PolicyResets resets = new PolicyResets();
        fetches = new FetchHandler(context, access, resets);
        offsetLists = new ListOffsetsHandler(context, access, resets);
        Handover handover = new Handover(context);
        commits = new OffsetCommitHandler(context, metadata, access, positions, handover);
        offsetFetches = new OffsetFetchHandler(context, access, positions, handover, software);
        classicGroups = new ClassicGroupHandler(context, handover);
        consumerGroups = new ConsumerGroupHandler(context, metadata, handover);
        produces = new ProduceHandler(context, software);
        sasl = new SaslRelay(context);
    }

    @Override
    public CompletableFuture<Reply> handleRequest(Request request) {
        ApiKeys api = request.getApi();
        if (api == ApiKeys.API_VERSIONS) {
            if (request.body() instanceof ApiVersionsRequestData client) {
                software.recordClient(client);
            }
            return SupportedApis.listVersions(context, request);
        }
        if (authenticated || api == ApiKeys.SASL_HANDSHAKE || api == ApiKeys.SASL_AUTHENTICATE) {
            return dispatchRequest(request);
        }
        return confirmAuthentication().thenCompose(unused -> dispatchRequest(request));
    }

    /** Only the broker knows when a SASL exchange is complete. Until then it names no broker, and closes the connection. */
    @Override
    public CompletableFuture<Void> confirmAuthentication() {
        return context.broker()
                .<MetadataResponseData>sendRequest(
                        new MetadataRequestData().setTopics(List.of()),
                        MetadataHandler.LOCAL_VERSION,
                        "sitemirror-gateway")
                .thenAccept(response -> {
                    if (response.brokers().isEmpty()) {
                        throw new AuthenticationException("The client sent a request before it completed SASL");
                    }
                    authenticated = true;
                });
    }

    @Override
    public boolean isAuthenticated() {
        return authenticated;
    }

    @Override
    public boolean expectsBareToken() {
        return sasl.expectsBareToken();
    }

    /** Clients leave their connections to the bootstrap node and to a former site's nodes open for minutes. */
    @Override
    public boolean isEvictable() {
        return context.brokerId() == SessionContext.ANY_BROKER;
    }

    @Override
    public void close() {
        fetches.close();
        offsetLists.close();
        context.broker().close();
    }

    private CompletableFuture<Reply> dispatchRequest(Request request) {
        ApiMessage body = request.body();
        ApiException refusal = SupportedApis.findRefusal(context.role(), request);
        if (refusal != null || body == null) {
            return completedFuture(SupportedApis.refuseRequest(context, request, requireNonNull(refusal)));
        }
        return switch (request.getApi()) {
            case FETCH -> fetches.fetchRecords(request, (FetchRequestData) body);
            case PRODUCE -> produces.produceRecords(request, (ProduceRequestData) body);
            default -> handleControlRequest(request, body).thenApply(request::createReply);
        };
    }

    private CompletableFuture<? extends ApiMessage> handleControlRequest(Request request, ApiMessage body) {
        return switch (request.getApi()) {
            case METADATA -> metadata.fetchMetadata(request, (MetadataRequestData) body);
            case FIND_COORDINATOR -> metadata.findCoordinator(request, (FindCoordinatorRequestData) body);
            case LIST_OFFSETS -> offsetLists.listOffsets(request, (ListOffsetsRequestData) body);
            case OFFSET_COMMIT -> commits.commitOffsets(request, (OffsetCommitRequestData) body);
            case OFFSET_FETCH -> offsetFetches.fetchOffsets(request, (OffsetFetchRequestData) body);
            case JOIN_GROUP -> {
                positions.startGeneration();
                yield classicGroups.joinGroup(request, (JoinGroupRequestData) body);
            }
            case SYNC_GROUP -> classicGroups.syncGroup(request, (SyncGroupRequestData) body);
            case CONSUMER_GROUP_HEARTBEAT ->
                consumerGroups.sendHeartbeat(request, (ConsumerGroupHeartbeatRequestData) body);
            case INIT_PRODUCER_ID -> produces.initProducerId(request, (InitProducerIdRequestData) body);
            case HEARTBEAT -> classicGroups.sendHeartbeat(request, (HeartbeatRequestData) body);
            case LEAVE_GROUP -> classicGroups.leaveGroup(request, (LeaveGroupRequestData) body);
            case SASL_HANDSHAKE -> sasl.sendHandshake(request, (SaslHandshakeRequestData) body);
            case SASL_AUTHENTICATE -> sasl.sendToken(request, (SaslAuthenticateRequestData) body);
            default -> throw new IllegalStateException("No handler exists for " + request.getApi());
        };
    }
}
