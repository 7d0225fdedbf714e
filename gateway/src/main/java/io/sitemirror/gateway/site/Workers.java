package io.sitemirror.gateway.site;

import io.sitemirror.worker.proto.GatewayAnswer;
import io.sitemirror.worker.proto.GatewayQuery;
import java.util.concurrent.CompletableFuture;

/** The workers of the active site. Thread-safe. */
@FunctionalInterface
public interface Workers {
    /** The result completes on any thread. It fails, with the cause, if no worker can answer now. */
    CompletableFuture<GatewayAnswer> sendQuery(GatewayQuery.Builder query);
}
