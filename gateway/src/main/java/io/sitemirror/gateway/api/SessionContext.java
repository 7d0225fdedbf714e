package io.sitemirror.gateway.api;

import io.sitemirror.gateway.monitoring.Monitor;
import io.sitemirror.gateway.numbering.Namespace;
import io.sitemirror.gateway.site.Partitions;
import io.sitemirror.gateway.site.SiteContext;
import io.sitemirror.gateway.transport.BrokerChannel;
import io.sitemirror.gateway.transport.Request;
import io.sitemirror.worker.route.FormerMembers;
import io.sitemirror.worker.route.Route;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.protocol.ApiMessage;

/**
 * What the handlers of one client connection share.
 *
 * @param brokerId the broker that the client's node stands for, or {@link #ANY_BROKER}
 */
public record SessionContext(
        Route route,
        SiteContext site,
        ListenerRole role,
        AdvertisedNodes nodes,
        int brokerId,
        BrokerChannel broker,
        Monitor monitor) {
    /** The client has connected to the bootstrap node, or to a node of a site that is not active. */
    public static final int ANY_BROKER = -1;

    Namespace getNamespace() {
        return site.namespace();
    }

    Partitions getPartitions() {
        return site.partitions();
    }

    /** Sends {@code body} to the broker with the version and client ID of {@code request}. */
    <T extends ApiMessage> CompletableFuture<T> forwardRequest(Request request, ApiMessage body) {
        return broker.sendRequest(body, request.getVersion(), request.header().clientId());
    }

    /** Like {@link #forwardRequest}, for a request from which the broker takes a member's client ID. */
    <T extends ApiMessage> CompletableFuture<T> forwardMemberRequest(Request request, ApiMessage body) {
        return broker.sendRequest(
                body,
                request.getVersion(),
                FormerMembers.tagClientId(request.header().clientId(), route));
    }

    /** Returns a future that completes on the event loop, once all of {@code futures} have succeeded or failed. */
    CompletableFuture<Void> awaitAll(Collection<? extends CompletableFuture<?>> futures) {
        if (futures.stream().allMatch(CompletableFuture::isDone)) {
            return CompletableFuture.allOf();
        }
        return CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new))
                .handleAsync((unused, failure) -> null, broker.getExecutor());
    }

    /** Like {@link #awaitAll(Collection)}, but completes after {@code timeoutMs} at the latest. */
    CompletableFuture<Void> awaitAll(Collection<? extends CompletableFuture<?>> futures, long timeoutMs) {
        CompletableFuture<Void> result = awaitAll(futures);
        if (!result.isDone()) {
            var timer = broker.getExecutor().schedule(() -> result.complete(null), timeoutMs, TimeUnit.MILLISECONDS);
            result.thenRun(() -> timer.cancel(false));
        }
        return result;
    }

    CompletableFuture<Void> awaitDelay(long delayMs) {
        CompletableFuture<Void> result = new CompletableFuture<>();
        broker.getExecutor().schedule(() -> result.complete(null), delayMs, TimeUnit.MILLISECONDS);
        return result;
    }
}
