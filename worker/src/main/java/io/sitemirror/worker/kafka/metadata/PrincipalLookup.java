package io.sitemirror.worker.kafka.metadata;

import io.sitemirror.worker.kafka.BrokerClient;
import io.sitemirror.worker.kafka.KafkaEventLoop;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.CreateDelegationTokenRequestData;
import org.apache.kafka.common.message.CreateDelegationTokenRequestData.CreatableRenewers;
import org.apache.kafka.common.requests.CreateDelegationTokenRequest;
import org.apache.kafka.common.requests.CreateDelegationTokenResponse;

/**
 * Finds the principal that the brokers derive from this client's credentials. Only the response to a token request
 * names it, also if it is a refusal. Every broker refuses a renewer that is not a user, so no token is created.
 */
public final class PrincipalLookup {
    private static final int REQUEST_TIMEOUT_MS = 5_000;

    private PrincipalLookup() {}

    /** Completes with a principal such as {@code User:sitemirror}, or with nothing if the broker names none. */
    public static CompletableFuture<Optional<String>> findPrincipal(KafkaEventLoop eventLoop) {
        CreateDelegationTokenRequestData request = new CreateDelegationTokenRequestData()
                .setRenewers(List.of(new CreatableRenewers()
                        .setPrincipalType("Invalid")
                        .setPrincipalName("sitemirror-principal-lookup")));
        CompletableFuture<Optional<String>> result = new CompletableFuture<>();
        eventLoop.execute(() -> eventLoop
                .getBrokerClient()
                .send(
                        BrokerClient.ANY_BROKER,
                        0,
                        new CreateDelegationTokenRequest.Builder(request),
                        REQUEST_TIMEOUT_MS,
                        (CreateDelegationTokenResponse response) -> result.complete(Optional.of(response.data())
                                .filter(data -> !data.principalName().isEmpty())
                                .map(data -> data.principalType() + ":" + data.principalName())),
                        result::completeExceptionally));
        return result;
    }
}
