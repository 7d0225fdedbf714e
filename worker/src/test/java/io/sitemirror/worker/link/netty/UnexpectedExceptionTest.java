package io.sitemirror.worker.link.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.DefaultEventLoop;
import io.netty.channel.EventLoop;
import io.sitemirror.worker.link.ConnectionHandler;
import io.sitemirror.worker.link.Requests;
import io.sitemirror.worker.link.Service;
import io.sitemirror.worker.runtime.DaemonThreads;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** An unexpected exception on any kind of thread reaches the handler that ends a worker. */
@Isolated
class UnexpectedExceptionTest extends TransportFixture {
    private final Thread.UncaughtExceptionHandler previousHandler = Thread.getDefaultUncaughtExceptionHandler();
    private final BlockingQueue<Throwable> faults = new LinkedBlockingQueue<>();
    private final IllegalStateException fault = new IllegalStateException("injected");

    @BeforeEach
    void recordFaults() {
        Thread.setDefaultUncaughtExceptionHandler(
                (thread, failure) -> faults.add(ExceptionUtils.getRootCause(failure)));
    }

    @AfterEach
    void restoreHandler() {
        Thread.setDefaultUncaughtExceptionHandler(previousHandler);
    }

    @Test
    void reportsAnExceptionOfAConnectionHandler() throws Exception {
        Node east = startNode("east", PLAINTEXT);
        east.transport().listen(Service.DIGESTS, executor, connection -> new ConnectionHandler() {
            @Override
            public void onMessage(ByteBuf message) {
                throwFault();
            }

            @Override
            public void onClose(Throwable cause) {}
        });

        sendRequest(east);

        assertFaultReported();
    }

    @Test
    void reportsAnExceptionInTheFutureOfARequest() throws Exception {
        Node east = startNode("east", PLAINTEXT);
        Requests.serve(
                east.transport(), Service.DIGESTS, executor, (site, request) -> CompletableFuture.failedFuture(fault));

        sendRequest(east);

        assertFaultReported();
    }

    @Test
    void reportsExceptionsOfLinkTasksAndTimers() throws Exception {
        EventLoop eventLoop = new DefaultEventLoop();
        try {
            new EventLoopScheduler(eventLoop).execute(this::throwFault);
            assertFaultReported();
            new EventLoopScheduler(eventLoop).schedule(Duration.ZERO, this::throwFault);
            assertFaultReported();
        } finally {
            eventLoop.shutdownGracefully();
        }
    }

    @Test
    void reportsAnExceptionOfAPeriodicTask() throws Exception {
        ScheduledExecutorService operations = DaemonThreads.createScheduledExecutor("operations");
        try {
            operations.scheduleWithFixedDelay(this::throwFault, 0, 1, TimeUnit.SECONDS);
            assertFaultReported();
        } finally {
            operations.shutdownNow();
        }
    }

    private void sendRequest(Node to) throws Exception {
        Requests.send(
                startNode("north", PLAINTEXT).transport(),
                to.site(),
                to.getAddress(),
                Service.DIGESTS,
                new byte[1],
                TIMEOUT);
    }

    private void throwFault() {
        throw fault;
    }

    private void assertFaultReported() throws InterruptedException {
        assertThat(faults.poll(TIMEOUT.toSeconds(), TimeUnit.SECONDS)).isSameAs(fault);
    }
}
