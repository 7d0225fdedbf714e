package io.sitemirror.worker.source;

import io.sitemirror.worker.kafka.fetch.LogChunk;
import io.sitemirror.worker.topic.OriginTopic;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Holds the chunks in one stream's buffer until the {@link SettingsVerifier} has confirmed their topic's settings. */
final class ChunkGate {
    private final SourceContext context;
    private final StreamBuffer buffer;
    private final Consumer<Boolean> onVerified;

    /** The settings that the target has applied, or null if they need no verification. */
    private @Nullable OriginTopic topic;

    /** The records below this offset existed before a successful verification, so a backlog needs only one. */
    private long verifiedEndOffset;

    private long highWatermark;
    private int truncationCount;
    private int pendingRequestCount;

    /** {@code onVerified} receives true after entries were released, and false if the held ones must be dropped. */
    ChunkGate(SourceContext context, StreamBuffer buffer, Consumer<Boolean> onVerified) {
        this.context = context;
        this.buffer = buffer;
        this.onVerified = onVerified;
    }

    void setTopic(OriginTopic servedTopic) {
        topic = SettingsVerifier.needsVerification(servedTopic, this::isAclExempt) ? servedTopic : null;
    }

    /** Must follow the addition of {@code chunk} to the buffer. */
    void examineChunk(LogChunk chunk) {
        highWatermark = chunk.highWatermark();
        if (topic != null && chunk.nextPosition().offset() > verifiedEndOffset) {
            buffer.holdLastEntry();
            requestVerification();
        }
    }

    /** Forgets the verified offsets, which other records may now take. */
    void resetOffsets() {
        verifiedEndOffset = 0;
        highWatermark = 0;
        truncationCount++;
    }

    private void requestVerification() {
        pendingRequestCount++;
        long entryCount = buffer.getAddedEntryCount();
        long endOffset = highWatermark;
        int previousTruncationCount = truncationCount;
        Consumer<Boolean> onResult = unchanged -> {
            pendingRequestCount--;
            if (!buffer.hasHeldEntries()) {
                return;
            }
            if (unchanged) {
                verifiedEndOffset = truncationCount == previousTruncationCount ? endOffset : 0;
                buffer.releaseEntries(entryCount);
            }
            onVerified.accept(unchanged);
            // An event behind a held chunk has no request of its own.
            if (pendingRequestCount == 0 && buffer.hasHeldEntries()) {
                requestVerification();
            }
        };
        if (topic == null) {
            onResult.accept(true);
        } else {
            context.settingsVerifier().verifySettings(topic, this::isAclExempt, onResult);
        }
    }

    private boolean isAclExempt(String topicName) {
        return context.config().get().replication().isAclExempt(topicName);
    }
}
