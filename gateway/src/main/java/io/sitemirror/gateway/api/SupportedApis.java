package io.sitemirror.gateway.api;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.sitemirror.gateway.transport.Reply;
import io.sitemirror.gateway.transport.Request;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ApiVersionsResponseData.ApiVersion;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.DeleteTopicsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ShareGroupHeartbeatResponseData;
import org.apache.kafka.common.message.StreamsGroupHeartbeatResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.jspecify.annotations.Nullable;

/** The APIs and versions that clients see, and the errors for all others. */
final class SupportedApis {
    private static final short LOCAL_API_VERSIONS_VERSION = 3;

    /** These are the last versions that identify topics by name, name no leader's address, and have one group each. */
    private static final Map<ApiKeys, Integer> MAX_VERSIONS = new EnumMap<>(Map.ofEntries(
            Map.entry(ApiKeys.PRODUCE, 9),
            Map.entry(ApiKeys.FETCH, 12),
            Map.entry(ApiKeys.LIST_OFFSETS, 7),
            Map.entry(ApiKeys.METADATA, 12),
            Map.entry(ApiKeys.OFFSET_COMMIT, 9),
            Map.entry(ApiKeys.OFFSET_FETCH, 7),
            Map.entry(ApiKeys.FIND_COORDINATOR, 3),
            Map.entry(ApiKeys.JOIN_GROUP, 9),
            Map.entry(ApiKeys.HEARTBEAT, 4),
            Map.entry(ApiKeys.LEAVE_GROUP, 5),
            Map.entry(ApiKeys.SYNC_GROUP, 5),
            Map.entry(ApiKeys.SASL_HANDSHAKE, 1),
            Map.entry(ApiKeys.API_VERSIONS, 4),
            Map.entry(ApiKeys.INIT_PRODUCER_ID, 4),
            Map.entry(ApiKeys.SASL_AUTHENTICATE, 2),
            Map.entry(ApiKeys.CONSUMER_GROUP_HEARTBEAT, 1)));

    private static final Set<ApiKeys> COMMON_APIS =
            EnumSet.of(ApiKeys.METADATA, ApiKeys.SASL_HANDSHAKE, ApiKeys.SASL_AUTHENTICATE);
    private static final Set<ApiKeys> PRODUCER_APIS = EnumSet.of(ApiKeys.PRODUCE, ApiKeys.INIT_PRODUCER_ID);

    /**
     * These are listed although they are refused, because their responses have a message. For an API that is not listed, a client
     * reports only that the broker lacks it.
     */
    static final Set<ApiKeys> EXPLAINED_APIS = EnumSet.of(
            ApiKeys.CREATE_TOPICS,
            ApiKeys.DELETE_TOPICS,
            ApiKeys.CREATE_PARTITIONS,
            ApiKeys.DESCRIBE_CONFIGS,
            ApiKeys.ALTER_CONFIGS,
            ApiKeys.INCREMENTAL_ALTER_CONFIGS,
            ApiKeys.DESCRIBE_ACLS,
            ApiKeys.CREATE_ACLS,
            ApiKeys.DELETE_ACLS,
            ApiKeys.SHARE_GROUP_HEARTBEAT,
            ApiKeys.STREAMS_GROUP_HEARTBEAT);

    private SupportedApis() {}

    /**
     * Answers ApiVersions. Both roles list all APIs, because librdkafka derives the record format from both Produce and
     * Fetch. Version 5 is not forwarded: the broker would compare the virtual cluster ID with its own.
     */
    static CompletableFuture<Reply> listVersions(SessionContext context, Request request) {
        if (!(request.body() instanceof ApiVersionsRequestData body)) {
            ApiVersionsResponseData response =
                    new ApiVersionsResponseData().setErrorCode(Errors.UNSUPPORTED_VERSION.code());
            response.apiKeys().add(limitVersions(ApiVersionsResponse.toApiVersion(ApiKeys.API_VERSIONS)));
            return completedFuture(new Reply(response, (short) 0, null));
        }
        ApiVersionsRequestData localRequest = new ApiVersionsRequestData()
                .setClientSoftwareName(body.clientSoftwareName())
                .setClientSoftwareVersion(body.clientSoftwareVersion());
        return context.broker()
                .<ApiVersionsResponseData>sendRequest(
                        localRequest,
                        Math.min(request.getVersion(), LOCAL_API_VERSIONS_VERSION),
                        request.header().clientId())
                .thenApply(local -> {
                    ApiVersionsResponseData response = new ApiVersionsResponseData().setErrorCode(local.errorCode());
                    local.apiKeys().stream()
                            .filter(api -> ApiKeys.hasId(api.apiKey())
                                    && MAX_VERSIONS.containsKey(ApiKeys.forId(api.apiKey())))
                            .forEach(api -> response.apiKeys().add(limitVersions(api)));
                    EXPLAINED_APIS.forEach(api -> response.apiKeys().add(ApiVersionsResponse.toApiVersion(api)));
                    return request.createReply(response);
                });
    }

    /** Returns why a listener of {@code role} does not serve {@code request}, or null. */
    static @Nullable ApiException findRefusal(ListenerRole role, Request request) {
        ApiKeys api = request.getApi();
        ApiMessage body = request.body();
        Integer maxVersion = MAX_VERSIONS.get(api);
        if (maxVersion == null) {
            String message = "The SiteMirror gateway does not support " + api.name
                    + ", nor transactions, share groups, Kafka Streams or administration. Connect to the brokers directly.";
            // Clients replace the message of UNSUPPORTED_VERSION, or retry with another version.
            return EXPLAINED_APIS.contains(api)
                    ? new InvalidRequestException(message)
                    : new UnsupportedVersionException(message);
        }
        if (body == null || request.getVersion() > maxVersion) {
            return new UnsupportedVersionException(
                    "The SiteMirror gateway does not support version " + request.getVersion() + " of " + api.name);
        }
        String feature = findUnsupportedFeature(body);
        if (feature != null) {
            return new InvalidRequestException("The SiteMirror gateway does not support " + feature);
        }
        ListenerRole expectedRole = PRODUCER_APIS.contains(api) ? ListenerRole.PRODUCERS : ListenerRole.CONSUMERS;
        return role == expectedRole || COMMON_APIS.contains(api)
                ? null
                : new InvalidRequestException(
                        "%s needs the SiteMirror gateway's listener for %s; change bootstrap.servers"
                                .formatted(api.name, expectedRole.name().toLowerCase(Locale.ROOT)));
    }

    /** Returns the API's error response. Throws {@code cause}, which closes the connection, if there is none. */
    static Reply refuseRequest(SessionContext context, Request request, ApiException cause) {
        context.monitor()
                .reportRefusal(request.getApi(), request.header().clientId(), String.valueOf(cause.getMessage()));
        ApiMessage body = request.body();
        AbstractResponse response = body == null
                ? null
                : AbstractRequest.parseRequest(
                                request.getApi(),
                                request.getVersion(),
                                MessageUtil.toByteBufferAccessor(body, request.getVersion()))
                        .request
                        .getErrorResponse(cause);
        if (response == null) {
            throw cause;
        }
        setErrorMessage(response.data(), request.getVersion(), cause.getMessage());
        return request.createReply(response.data());
    }

    /** Kafka's error responses for these have the error's default message, or none. */
    private static void setErrorMessage(ApiMessage response, int version, @Nullable String message) {
        if (response instanceof FindCoordinatorResponseData data && version <= 3) {
            data.setErrorMessage(message);
        } else if (response instanceof ConsumerGroupHeartbeatResponseData data) {
            data.setErrorMessage(message);
        } else if (response instanceof ShareGroupHeartbeatResponseData data) {
            data.setErrorMessage(message);
        } else if (response instanceof StreamsGroupHeartbeatResponseData data) {
            data.setErrorMessage(message);
        } else if (response instanceof DescribeConfigsResponseData data) {
            data.results().forEach(result -> result.setErrorMessage(message));
        } else if (response instanceof DeleteTopicsResponseData data) {
            data.responses().forEach(topic -> topic.setErrorMessage(message));
        }
    }

    private static @Nullable String findUnsupportedFeature(ApiMessage body) {
        if ((body instanceof FindCoordinatorRequestData lookup && lookup.keyType() != 0)
                || (body instanceof InitProducerIdRequestData init && init.transactionalId() != null)
                || (body instanceof ProduceRequestData produce && produce.transactionalId() != null)) {
            return "transactions or share groups; remove transactional.id";
        }
        if (body instanceof ConsumerGroupHeartbeatRequestData heartbeat
                && heartbeat.subscribedTopicRegex() != null
                && !heartbeat.subscribedTopicRegex().isEmpty()) {
            return "broker-side patterns; subscribe to names, or use group.protocol=classic";
        }
        if (body instanceof JoinGroupRequestData join
                && (!join.protocolType().equals(ConsumerProtocol.PROTOCOL_TYPE)
                        || join.protocols().find("stream") != null)) {
            return "Kafka Streams, or groups other than consumer groups";
        }
        return null;
    }

    private static ApiVersion limitVersions(ApiVersion api) {
        int maxVersion = requireNonNull(MAX_VERSIONS.get(ApiKeys.forId(api.apiKey())));
        return api.duplicate().setMaxVersion((short) Math.min(maxVersion, api.maxVersion()));
    }
}
