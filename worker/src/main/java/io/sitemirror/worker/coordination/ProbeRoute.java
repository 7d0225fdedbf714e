package io.sitemirror.worker.coordination;

import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** What a {@link DelayProbe} passes through. It needs the same resources as the work of a shard, but no broker and no peer. */
interface ProbeRoute {
    /** Starts a probe, and runs {@code onDone} on any thread at its end. Returns false if the probe cannot start now. */
    boolean tryStartProbe(Runnable onDone);

    /** Returns the route that opens a socket, and then runs on each of {@code threads} in turn. */
    static ProbeRoute create(Supplier<List<Executor>> threads) {
        return onDone -> {
            try {
                SocketChannel.open().close();
            } catch (IOException noDescriptor) {
                return false;
            }
            visitThreads(threads.get().iterator(), onDone);
            return true;
        };
    }

    private static void visitThreads(Iterator<Executor> threads, Runnable onDone) {
        if (threads.hasNext()) {
            threads.next().execute(() -> visitThreads(threads, onDone));
        } else {
            onDone.run();
        }
    }
}
