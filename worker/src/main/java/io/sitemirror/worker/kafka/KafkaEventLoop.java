package io.sitemirror.worker.kafka;

import io.sitemirror.worker.runtime.Cancellable;
import io.sitemirror.worker.runtime.DaemonThreads;
import io.sitemirror.worker.runtime.HelperThreads;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.runtime.SystemClockScheduler;
import io.sitemirror.worker.runtime.ThreadPriority;
import io.sitemirror.worker.runtime.TimerQueue;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A thread that runs tasks, timers and broker I/O.
 *
 * <p>An exception from a task or callback is a bug: it ends the thread and reaches the uncaught exception handler.
 */
public final class KafkaEventLoop implements SystemClockScheduler, AutoCloseable {
    private static final long MAX_POLL_TIMEOUT_NANOS = 500_000_000;
    /** Bounds how long a queue of tasks delays timers, requests and responses. */
    private static final long TASK_NANOS_PER_POLL = 2_000_000;

    private static final long READ_COALESCING_NANOS = 500_000;
    private static final long RESPONSE_COALESCING_NANOS = 1_000_000;
    private static final int MIN_COALESCED_RESPONSE_COUNT = 8;
    private static final long CLOSE_TIMEOUT_MS = 5_000;

    /** Leaves a core to the compiler, the collector and the other loops. More than four threads would mostly wait for locks. */
    private static final int PARALLELISM =
            Math.max(1, Math.min(4, Runtime.getRuntime().availableProcessors() - 1));

    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final TimerQueue timers = new TimerQueue();
    private final BrokerClient brokerClient;
    private final Thread thread;
    private final HelperThreads helpers;
    private final Cancellable viewSubscription;
    private final Runnable onStopped;
    private volatile boolean polling;
    private boolean running = true;
    private int emptyPollCount;
    private long coalescingEndNanos = System.nanoTime();

    KafkaEventLoop(
            String name,
            Supplier<Map<String, Object>> clientProperties,
            ObservableValue<ClusterView> view,
            Runnable onStopped) {
        this.onStopped = onStopped;
        brokerClient = new BrokerClient(clientProperties, tasks::add);
        viewSubscription = view.subscribe(this, brokerClient::applyView);
        thread = DaemonThreads.createThread(name, this::run);
        helpers = new HelperThreads("help-" + name, PARALLELISM, ThreadPriority::raiseCurrentPriority);
    }

    void start() {
        thread.start();
    }

    /** Returns the broker connections, which only this loop's thread may use. */
    public BrokerClient getBrokerClient() {
        return brokerClient;
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        if (polling) {
            brokerClient.wakeUp();
        }
    }

    @Override
    public Cancellable schedule(Duration delay, Runnable task) {
        if (Thread.currentThread() != thread && !helpers.includesCurrentThread()) {
            throw new IllegalStateException(
                    "Thread " + Thread.currentThread().getName() + " scheduled a timer of thread " + thread.getName());
        }
        return timers.add(getNanoTime() + delay.toNanos(), task);
    }

    @Override
    public int getParallelism() {
        return helpers.getParallelism();
    }

    @Override
    public <T> void runInParallel(List<T> elements, Consumer<? super T> action) {
        helpers.runInParallel(elements, action);
    }

    /** Runs the tasks submitted so far, then closes the connections and ends the thread. */
    @Override
    public void close() {
        execute(() -> running = false);
        try {
            thread.join(CLOSE_TIMEOUT_MS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void run() {
        try {
            long timerNanos = 0;
            while (running) {
                // Busy timers leave the tasks at least half of the time.
                runTasks(Math.max(TASK_NANOS_PER_POLL, timerNanos));
                long nowNanos = getNanoTime();
                while (timers.getNextDeadlineNanos() <= nowNanos) {
                    timers.runNext();
                }
                timerNanos = getNanoTime() - nowNanos;
                coalesceResponses();
                // Set before reading the queue, so that a concurrent execute() is either seen or wakes the selector.
                polling = true;
                brokerClient.poll(tasks.isEmpty() && running ? getPollTimeoutMs() : 0);
                polling = false;
                coalesceReads();
            }
        } finally {
            viewSubscription.cancel();
            helpers.close();
            brokerClient.close();
            onStopped.run();
        }
    }

    /** Each poll visits every connection, so while many responses are due, an idle thread wakes only once per interval. */
    private void coalesceResponses() {
        if (tasks.isEmpty() && brokerClient.isOnlyAwaitingResponses(MIN_COALESCED_RESPONSE_COUNT)) {
            LockSupport.parkNanos(coalescingEndNanos - getNanoTime());
            coalescingEndNanos = getNanoTime() + RESPONSE_COALESCING_NANOS;
        }
    }

    /**
     * A broker writes a fetch response in two pieces per partition, and each would wake this thread. After several polls
     * without a result, it lets the pieces accumulate.
     */
    private void coalesceReads() {
        emptyPollCount = tasks.isEmpty() && getPollTimeoutMs() > 0 ? emptyPollCount + 1 : 0;
        if (emptyPollCount > 2) {
            LockSupport.parkNanos(READ_COALESCING_NANOS);
        }
    }

    private void runTasks(long maxNanos) {
        long startNanos = getNanoTime();
        while (getNanoTime() - startNanos < maxNanos) {
            Runnable task = tasks.poll();
            if (task == null) {
                return;
            }
            task.run();
        }
    }

    private long getPollTimeoutMs() {
        long nowNanos = getNanoTime();
        long timeoutNanos = Math.min(timers.getNextDeadlineNanos(), nowNanos + MAX_POLL_TIMEOUT_NANOS) - nowNanos;
        return Math.max(0, (timeoutNanos + 999_999) / 1_000_000);
    }
}
