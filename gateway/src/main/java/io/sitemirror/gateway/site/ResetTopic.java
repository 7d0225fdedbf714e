package io.sitemirror.gateway.site;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sitemirror.gateway.site.PendingResets.Reset;
import io.sitemirror.worker.status.Json;
import io.sitemirror.worker.topic.TopicNames;
import io.sitemirror.worker.topic.admin.BackgroundThread;
import io.sitemirror.worker.topic.admin.TopicAppender;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.errors.InterruptException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stores a route's {@link PendingResets} at every reachable site. The first write creates the topic. Thread-safe. */
final class ResetTopic implements PendingResets.Store, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ResetTopic.class);
    private static final String TOPIC = TopicNames.INTERNAL_PREFIX + "resets";
    private static final int MAX_QUEUE_LENGTH = 100_000;

    private final List<SiteWriter> writers = new ArrayList<>();
    private final List<TopicTail> tails = new ArrayList<>();
    private final PendingResets resets = new PendingResets(this, System::currentTimeMillis);
    private final long startNanos = System.nanoTime();
    private final Deployment deployment;
    private final String keyPrefix;

    ResetTopic(Deployment deployment, String routeName) {
        this.deployment = deployment;
        keyPrefix = "v1/" + routeName + "/";
        deployment.createClients().forEach((site, clients) -> {
            writers.add(new SiteWriter(site));
            tails.add(new TopicTail(clients, site, TOPIC, this::applyRecord, resets::removeExpiredEntries));
        });
    }

    PendingResets getResets() {
        return resets;
    }

    @Override
    public void writeReset(Reset reset) {
        PendingResets.Key key = reset.key();
        TopicAppender.Entry entry = new TopicAppender.Entry(
                keyPrefix + key.clientIdHash() + "/" + key.topic() + "/" + key.partition(), Json.encode(reset));
        writers.forEach(writer -> writer.addEntry(entry));
    }

    @Override
    public boolean isLoaded() {
        long loadedCount =
                tails.stream().filter(tail -> tail.getLoaded().isDone()).count();
        return loadedCount == tails.size()
                || (loadedCount > 0 && System.nanoTime() - startNanos > GatewayMemory.LOAD_TIMEOUT.toNanos());
    }

    @Override
    public void close() {
        tails.forEach(TopicTail::close);
        writers.forEach(writer -> writer.thread.close());
    }

    private void applyRecord(ConsumerRecord<byte[], byte[]> record) {
        if (new String(record.key(), UTF_8).startsWith(keyPrefix)) {
            try {
                resets.applyReset(Json.decode(record.value(), Reset.class));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    /** Has a thread of its own, because a write to a dark site blocks. */
    private final class SiteWriter {
        final BackgroundThread thread;
        private final BlockingQueue<TopicAppender.Entry> queue = new LinkedBlockingQueue<>(MAX_QUEUE_LENGTH);
        private final String site;

        SiteWriter(String site) {
            this.site = site;
            thread = new BackgroundThread("gateway-resets-" + site);
            thread.start(
                    this::writeEntries,
                    failure -> LOG.warn("Cannot write {} at {}: {}", TOPIC, site, failure.toString()));
        }

        void addEntry(TopicAppender.Entry entry) {
            if (!queue.offer(entry)) {
                LOG.debug("The queue for {} at {} is full", TOPIC, site);
            }
        }

        private void writeEntries() {
            List<TopicAppender.Entry> entries = new ArrayList<>();
            try {
                entries.add(queue.take());
            } catch (InterruptedException e) {
                throw new InterruptException(e);
            }
            queue.drainTo(entries);
            deployment.appendRecords(site, TOPIC, entries);
        }
    }
}
