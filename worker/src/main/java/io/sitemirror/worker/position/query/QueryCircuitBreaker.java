package io.sitemirror.worker.position.query;

import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Lets one query at a time wait for an address whose last query failed, and fails the others at once. Thread-safe. */
public final class QueryCircuitBreaker<A> {
    private enum State {
        FAILED,
        PROBING
    }

    private final Map<A, State> states = new ConcurrentHashMap<>();

    public <T> CompletableFuture<T> sendQuery(A address, Supplier<CompletableFuture<T>> query) {
        if (!states.replace(address, State.FAILED, State.PROBING) && states.containsKey(address)) {
            return CompletableFuture.failedFuture(new IOException(address + " did not answer the last query"));
        }
        return query.get().whenComplete((response, failure) -> {
            if (failure == null) {
                states.remove(address);
            } else {
                states.put(address, State.FAILED);
            }
        });
    }

    public void retainAddresses(Set<A> addresses) {
        states.keySet().retainAll(addresses);
    }
}
