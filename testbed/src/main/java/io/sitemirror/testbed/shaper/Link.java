package io.sitemirror.testbed.shaper;

import io.netty.channel.EventLoop;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;

/**
 * A link, its connections and its counters, all owned by one event loop. Other threads use {@link #callInEventLoop}.
 *
 * <p>A link is named after the endpoint at one of its ends. All flows from that endpoint share one {@link Transmitter},
 * and all other flows share the second.
 *
 * <p>Each tick attributes the bytes counted since the previous attribution to the time between the two. Attribution
 * is postponed while the loop is stalled, so a stall of the shaper does not appear as a burst of the sender.
 */
final class Link implements AutoCloseable {
    private final String name;
    private final long originNanos;
    private final EventLoop eventLoop = Sockets.createEventLoop();
    private final Transmitter outboundTransmitter = new Transmitter(this);
    private final Transmitter inboundTransmitter = new Transmitter(this);
    private final StallDetector stallDetector;
    private final Map<Flow, FlowCounter> counters = new HashMap<>();
    private final Set<ProxyConnection> connections = new HashSet<>();
    private List<Cut> cuts = List.of();
    private volatile LinkShape shape;
    private volatile long attributedUntilNanos;

    /** The link's clock is {@link System#nanoTime} minus {@code originNanos}. */
    Link(String name, LinkShape shape, long originNanos, long tickNanos) {
        this.name = name;
        this.shape = shape;
        this.originNanos = originNanos;
        stallDetector = new StallDetector(tickNanos);
        eventLoop.scheduleWithFixedDelay(this::onTick, 0, tickNanos, TimeUnit.NANOSECONDS);
    }

    void bindRoute(ShaperConfig.Route route) {
        Flow flow = new Flow(route.from(), route.to());
        callInEventLoop(() -> List.of(getCounter(flow), getCounter(flow.reverse())));
        Sockets.bindListener(eventLoop, route.listenHost(), route.listenPort(), client -> {
            ProxyConnection connection = new ProxyConnection(this, route, client);
            connections.add(connection);
            connection.startHandshake();
        });
    }

    <T> T callInEventLoop(Callable<T> task) {
        return eventLoop.submit(task).syncUninterruptibly().getNow();
    }

    /** Thread-safe; returns when the cuts are in effect. */
    void setCuts(List<Cut> newCuts) {
        eventLoop
                .submit(() -> {
                    cuts = newCuts;
                    List.copyOf(connections).forEach(ProxyConnection::applyCuts);
                })
                .syncUninterruptibly();
    }

    boolean isCut(Flow flow) {
        return cuts.stream().anyMatch(cut -> cut.matches(flow));
    }

    LinkShape getShape() {
        return shape;
    }

    void setShape(LinkShape newShape) {
        shape = newShape;
    }

    long getRoundTripNanos() {
        return shape.roundTripMicros() * 1000;
    }

    long getTimeNanos() {
        return System.nanoTime() - originNanos;
    }

    long getAttributedUntilNanos() {
        return attributedUntilNanos;
    }

    /** Returns the earliest time at which bytes read at {@code nowNanos} can have been sent. */
    long getEarliestSendNanos(long nowNanos) {
        return stallDetector.isStalled(nowNanos) ? attributedUntilNanos : nowNanos;
    }

    void scheduleAt(long timeNanos, Runnable task) {
        eventLoop.schedule(task, timeNanos - getTimeNanos(), TimeUnit.NANOSECONDS);
    }

    Transmitter getTransmitter(Flow flow) {
        return flow.from().equals(name) ? outboundTransmitter : inboundTransmitter;
    }

    FlowCounter getCounter(Flow flow) {
        return counters.computeIfAbsent(flow, unused -> new FlowCounter());
    }

    void removeConnection(ProxyConnection connection) {
        connections.remove(connection);
    }

    private void onTick() {
        long nowNanos = getTimeNanos();
        stallDetector.onTick(nowNanos);
        for (Transmitter transmitter : List.of(outboundTransmitter, inboundTransmitter)) {
            transmitter.admitWaitingPipes();
            transmitter.countDepartures(nowNanos);
        }
        if (!stallDetector.isStalled(nowNanos)) {
            counters.values().forEach(counter -> counter.attributeBytes(attributedUntilNanos, nowNanos));
            attributedUntilNanos = nowNanos;
        }
    }

    @Override
    public void close() {
        eventLoop.parent().shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
    }
}
