package io.sitemirror.worker.cli;

import com.github.luben.zstd.util.Native;
import io.netty.channel.epoll.Epoll;
import io.netty.handler.ssl.OpenSsl;
import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.proto.Announcement;
import io.sitemirror.worker.proto.CheckpointProtos;
import io.sitemirror.worker.runtime.DaemonThreads;
import java.lang.management.ManagementFactory;
import java.util.concurrent.CompletableFuture;
import org.slf4j.LoggerFactory;

/**
 * Initializes the libraries concurrently while a worker parses its arguments and configuration. Two threads that
 * enter one library can deadlock in its class initializers, so its first user waits.
 */
final class LibraryPreloader {
    private static CompletableFuture<Void> netty = CompletableFuture.completedFuture(null);
    private static CompletableFuture<Void> kafka = netty;
    private static CompletableFuture<Void> codecs = netty;

    private LibraryPreloader() {}

    @SuppressWarnings("IgnoredPureGetter") // The calls run class initializers.
    static void startLoading() {
        // SLF4J prints a warning if a thread logs while another initializes it.
        LoggerFactory.getILoggerFactory();
        netty = startTask(() -> {
            OpenSsl.isAvailable();
            Epoll.isAvailable();
        });
        kafka = startTask(KafkaClients::loadProtocolClasses);
        codecs = startTask(() -> {
            // Every stock Kafka client registers an MBean.
            ManagementFactory.getPlatformMBeanServer();
            Announcement.getDescriptor();
            CheckpointProtos.getDescriptor();
            Native.load();
        });
    }

    static void waitForNettyAndCodecs() {
        CompletableFuture.allOf(netty, codecs).join();
    }

    static void waitForKafkaAndCodecs() {
        CompletableFuture.allOf(kafka, codecs).join();
    }

    private static CompletableFuture<Void> startTask(Runnable task) {
        return CompletableFuture.runAsync(
                task,
                runnable -> DaemonThreads.createThread("preloader", runnable).start());
    }
}
