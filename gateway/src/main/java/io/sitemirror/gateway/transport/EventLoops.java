package io.sitemirror.gateway.transport;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.AttributeKey;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.GlobalEventExecutor;
import io.prometheus.metrics.model.snapshots.Labels;
import io.sitemirror.gateway.monitoring.CloseReason;
import io.sitemirror.gateway.monitoring.Monitor;
import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.http.MetricsWriter;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The threads, sockets and buffers of one gateway. Thread-safe. */
public final class EventLoops implements AutoCloseable {
    /** The prefix of the event loops' thread names. */
    public static final String THREAD_NAME = "gateway-io";

    private static final AttributeKey<ClientConnection> CLIENT = AttributeKey.valueOf("sitemirror.client");
    private static final int CONNECT_TIMEOUT_MS = 3_000;
    private static final int PAGE_BYTES = 8 << 10;
    /** Chunks of 16 MiB, so that the largest usual response is pooled. */
    private static final int CHUNK_ORDER = 11;

    /** A frame that waits for a budget retains its first read, which only the limit of connections bounds. */
    private static final int MAX_READ_BYTES = 16 << 10;

    /** A waiting request retains its read buffer, so that starts small. */
    private static final RecvByteBufAllocator REQUEST_READ_SIZES =
            new AdaptiveRecvByteBufAllocator(1 << 10, 1 << 10, MAX_READ_BYTES);

    /** A broker writes a header and its records separately. A buffer that had adapted to the header would split the records. */
    private static final RecvByteBufAllocator RESPONSE_READ_SIZES = new FixedRecvByteBufAllocator(MAX_READ_BYTES);

    private final EventLoopGroup group;
    private final Map<HostPort, ChannelGroup> brokerChannels = new ConcurrentHashMap<>();
    /** Name resolution blocks, so it does not run on an event loop. */
    private final ExecutorService resolver =
            Executors.newFixedThreadPool(4, new DefaultThreadFactory("gateway-dns", true));

    private final ByteBufAllocator allocator;
    private final ClientConnection.Shared shared;
    private final MemoryBudget requestBudget;
    private final MemoryBudget responseBudget;

    public EventLoops(int threadCount, Limits limits, Monitor monitor) {
        shared = new ClientConnection.Shared(
                limits, new MemoryBudget(limits.bufferedBytes()), new ClientRegistry(limits, monitor), monitor);
        group = new MultiThreadIoEventLoopGroup(
                threadCount,
                new DefaultThreadFactory(THREAD_NAME, true),
                Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
        allocator = new PooledByteBufAllocator(true, threadCount, threadCount, PAGE_BYTES, CHUNK_ORDER, 256, 64, false);
        requestBudget = new MemoryBudget(limits.bufferedBytes());
        responseBudget = new MemoryBudget(limits.bufferedBytes());
    }

    /**
     * Listens until {@link #close}, and returns the bound port.
     *
     * @param handlerFactory is called on the event loop of each accepted connection
     */
    public int listen(
            HostPort address,
            @Nullable TlsContext tls,
            Function<AcceptedClient, CompletableFuture<RequestHandler>> handlerFactory)
            throws IOException {
        ChannelFuture binding = new ServerBootstrap()
                .group(group)
                .channel(Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        acceptClient(channel, tls, handlerFactory);
                    }
                })
                .bind(address.host(), address.port())
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new IOException("Cannot listen on " + address + ": " + binding.cause(), binding.cause());
        }
        return ((InetSocketAddress) binding.channel().localAddress()).getPort();
    }

    /** Closes the connections that were accepted before this call. A producer's first gets the answers to its writes in flight. */
    public void closeClients() {
        shared.clients()
                .listClients()
                .forEach(channel -> channel.eventLoop().execute(() -> {
                    ClientConnection connection = channel.pipeline().get(ClientConnection.class);
                    if (connection != null) {
                        connection.drainConnection();
                    }
                }));
    }

    /** Closes the connections to all other brokers than {@code brokers}, and so those of their clients. */
    public void retainBrokers(Collection<HostPort> brokers) {
        brokerChannels.forEach((address, channels) -> {
            if (!brokers.contains(address)) {
                channels.forEach(channel -> channel.eventLoop().execute(() -> {
                    // A draining connection is one of the former site, and closes by itself.
                    ClientConnection client = channel.attr(CLIENT).get();
                    if (client == null || !client.isDraining()) {
                        channel.close();
                    }
                }));
            }
        });
    }

    public void writeMetrics(MetricsWriter writer) {
        writer.createSeries(List.of(true, false), authenticated -> Labels.of("authenticated", authenticated.toString()))
                .addGauge("gateway_connections", "Open client connections.", shared.clients()::countClients);
        writer.createSeries(
                        Map.of(
                                        "requests",
                                        requestBudget,
                                        "parsed_requests",
                                        shared.heapBudget(),
                                        "responses",
                                        responseBudget)
                                .entrySet(),
                        entry -> Labels.of("budget", entry.getKey()))
                .addGauge(
                        "gateway_memory_budget_ratio",
                        "The used part of a memory budget. Messages wait above 0.5 from 4 MiB, above 1 from 64 KiB, and above 1.5 from 4 KiB.",
                        entry -> (double) entry.getValue().getUsedBytes()
                                / shared.limits().bufferedBytes());
    }

    @Override
    public void close() {
        group.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
        resolver.shutdownNow();
    }

    static CompletableFuture<Void> toFuture(ChannelFuture operation) {
        CompletableFuture<Void> result = new CompletableFuture<>();
        operation.addListener(unused -> {
            if (operation.isSuccess()) {
                result.complete(null);
            } else {
                result.completeExceptionally(operation.cause());
            }
        });
        return result;
    }

    private void acceptClient(
            Channel channel,
            @Nullable TlsContext tls,
            Function<AcceptedClient, CompletableFuture<RequestHandler>> handlerFactory) {
        if (!shared.clients().admitClient(channel)) {
            return;
        }
        FrameDecoder decoder = new FrameDecoder(requestBudget, shared.limits().maxRequestBytes());
        decoder.setPaused(channel, true);
        channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
        ClientConnection connection = new ClientConnection(channel, decoder, shared);
        configureChannel(channel, tls, (InetSocketAddress) channel.remoteAddress(), decoder, connection);
        handlerFactory
                .apply(new Client(channel))
                .whenCompleteAsync(
                        (handler, failure) -> {
                            if (failure == null) {
                                connection.setHandler(handler);
                            } else {
                                connection.closeConnection(failure);
                            }
                        },
                        channel.eventLoop());
    }

    private void configureChannel(
            Channel channel,
            @Nullable TlsContext tls,
            InetSocketAddress peer,
            FrameDecoder decoder,
            ChannelHandler handler) {
        RecvByteBufAllocator readSizes = handler instanceof ClientConnection ? REQUEST_READ_SIZES : RESPONSE_READ_SIZES;
        channel.config()
                .setAllocator(allocator)
                .setRecvByteBufAllocator(tls == null ? decoder.readIntoFrames(readSizes) : readSizes);
        channel.config().setConnectTimeoutMillis(CONNECT_TIMEOUT_MS);
        channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
        if (tls != null) {
            channel.pipeline().addLast(tls.createHandler(peer));
        }
        channel.pipeline().addLast(decoder, handler);
    }

    private final class Client implements AcceptedClient {
        private final Channel channel;

        Client(Channel channel) {
            this.channel = channel;
        }

        @Override
        public CompletableFuture<BrokerChannel> connectBroker(
                HostPort address, @Nullable TlsContext tls, Runnable onRequestLost) {
            return CompletableFuture.supplyAsync(() -> new InetSocketAddress(address.host(), address.port()), resolver)
                    .thenComposeAsync(
                            resolved -> openChannel(address, resolved, tls, onRequestLost), channel.eventLoop())
                    .exceptionallyCompose(failure -> failedFuture(new CloseException(
                            channel.isOpen() ? CloseReason.BROKER : CloseReason.OTHER,
                            "Cannot connect to the broker " + address + ": " + Failures.unwrap(failure))));
        }

        @Override
        public ScheduledExecutorService getExecutor() {
            return channel.eventLoop();
        }

        private CompletableFuture<BrokerChannel> openChannel(
                HostPort name, InetSocketAddress address, @Nullable TlsContext tls, Runnable onRequestLost) {
            Channel broker = Epoll.isAvailable() ? new EpollSocketChannel() : new NioSocketChannel();
            broker.attr(CLIENT).set(channel.pipeline().get(ClientConnection.class));
            BrokerConnection connection = new BrokerConnection(broker, onRequestLost);
            configureChannel(
                    broker, tls, address, new FrameDecoder(responseBudget, Limits.MAX_RESPONSE_BYTES), connection);
            return toFuture(channel.eventLoop().register(broker))
                    .thenCompose(unused -> {
                        brokerChannels
                                .computeIfAbsent(name, key -> new DefaultChannelGroup(GlobalEventExecutor.INSTANCE))
                                .add(broker);
                        channel.closeFuture().addListener(closed -> connection.close());
                        // The delay lets the failed requests report their cause first.
                        broker.closeFuture()
                                .addListener(closed ->
                                        channel.eventLoop().schedule(() -> channel.close(), 1, TimeUnit.MILLISECONDS));
                        return toFuture(broker.connect(address));
                    })
                    .thenApply(unused -> connection);
        }
    }
}
