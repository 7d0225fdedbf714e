package io.sitemirror.worker.link.netty;

import io.netty.util.NetUtil;
import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.runtime.FaultHandler;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Resolves host names outside the event loop, with at most one blocking lookup per address. */
final class HostResolver {
    private final Map<HostPort, CompletableFuture<InetSocketAddress>> lookups = new HashMap<>();
    private final Executor eventLoop;
    private final Executor blockingExecutor;

    HostResolver(Executor eventLoop, Executor blockingExecutor) {
        this.eventLoop = eventLoop;
        this.blockingExecutor = blockingExecutor;
    }

    /** Calls {@code callback} on the event loop. Its argument is unresolved if the lookup failed. */
    void resolveAddress(HostPort address, Consumer<InetSocketAddress> callback) {
        Executor executor =
                NetUtil.createByteArrayFromIpAddressString(address.host()) == null ? blockingExecutor : Runnable::run;
        CompletableFuture<InetSocketAddress> lookup = lookups.computeIfAbsent(
                address,
                key -> CompletableFuture.supplyAsync(() -> new InetSocketAddress(key.host(), key.port()), executor));
        FaultHandler.guardStage(lookup.thenAcceptAsync(
                resolved -> {
                    lookups.remove(address, lookup);
                    callback.accept(resolved);
                },
                eventLoop));
    }
}
