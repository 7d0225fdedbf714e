package io.sitemirror.worker.source;

import io.sitemirror.worker.feed.PayloadWriter;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogChunk;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.fetch.RecordIterator;
import io.sitemirror.worker.proto.FeedEvent;
import io.sitemirror.worker.topic.PrivateTopics;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The unsent chunks and events of one stream, in log order. Batches stay compressed until they are written, and a
 * block may end inside a batch, so memory does not depend on the producer's compression ratio.
 */
final class StreamBuffer {
    private static final int CHUNK_OVERHEAD = 160;
    private static final int BATCH_OVERHEAD = 120;

    private sealed interface Entry {}

    private record ChunkEntry(LogChunk chunk, long size, long caughtUpNanos) implements Entry {}

    private record EventEntry(FeedEvent event, LogPosition nextPosition) implements Entry {}

    private final ArrayDeque<Entry> entries = new ArrayDeque<>(2);
    private final long streamId;
    private final Consumer<RuntimeException> onInvalidBatch;
    private LogPosition sentPosition;
    private long caughtUpNanos = Long.MIN_VALUE;
    private long size;
    private long addedEntryCount;

    /** So many of the last entries may not be written yet. */
    private int heldEntryCount;

    private int batchIndex;
    private boolean inspectsRecords;
    private @Nullable RecordIterator openRecords;

    /** {@code onInvalidBatch} runs after a batch could not be written and the buffer was cleared. */
    StreamBuffer(long streamId, LogPosition start, Consumer<RuntimeException> onInvalidBatch) {
        this.streamId = streamId;
        this.onInvalidBatch = onInvalidBatch;
        sentPosition = start;
    }

    /** If set, a config record of Kafka Connect counts as an invalid batch. */
    void setInspectsRecords(boolean inspects) {
        inspectsRecords = inspects;
    }

    boolean isEmpty() {
        return entries.isEmpty();
    }

    boolean hasWritableEntry() {
        return entries.size() > heldEntryCount;
    }

    boolean hasHeldEntries() {
        return heldEntryCount > 0;
    }

    long getAddedEntryCount() {
        return addedEntryCount;
    }

    /** Keeps the last entry, and all that follow it, from being written. */
    void holdLastEntry() {
        heldEntryCount = Math.max(heldEntryCount, 1);
    }

    /** Releases the entries that were present when {@link #getAddedEntryCount} returned {@code entryCount}. */
    void releaseEntries(long entryCount) {
        heldEntryCount = (int) Math.min(heldEntryCount, addedEntryCount - entryCount);
    }

    /** Removes the held entries, and returns their size. */
    long dropHeldEntries() {
        long previousSize = size;
        for (; heldEntryCount > 0; heldEntryCount--) {
            size -= entries.removeLast() instanceof ChunkEntry entry ? entry.size() : 0;
        }
        return previousSize - size;
    }

    boolean hasOpenBatch() {
        return openRecords != null;
    }

    /** Returns the estimated heap size of the buffered chunks. */
    long getSize() {
        return size;
    }

    /** Returns the cursor's caught-up time at the last chunk that was written completely. */
    long getCaughtUpNanos() {
        return caughtUpNanos;
    }

    long getSentOffset() {
        return sentPosition.offset();
    }

    /** Returns the position after everything that was added. */
    LogPosition getEndPosition() {
        Entry last = entries.peekLast();
        if (last instanceof ChunkEntry entry) {
            return entry.chunk().nextPosition();
        }
        return last instanceof EventEntry entry ? entry.nextPosition() : sentPosition;
    }

    /** Returns the size that {@code chunk} adds. */
    long addChunk(LogChunk chunk, long cursorCaughtUpNanos) {
        long chunkSize = CHUNK_OVERHEAD;
        for (LogBatch batch : chunk.batches()) {
            chunkSize += BATCH_OVERHEAD + batch.size();
        }
        addEntry(new ChunkEntry(chunk, chunkSize, cursorCaughtUpNanos));
        size += chunkSize;
        return chunkSize;
    }

    void addEvent(FeedEvent.Builder event, LogPosition nextPosition) {
        addEntry(new EventEntry(event.setStreamId(streamId).build(), nextPosition));
    }

    /** Writes the next event, or one block of consecutive chunks, and returns the credit consumed. */
    int writeNext(PayloadWriter writer) {
        if (entries.peek() instanceof ChunkEntry entry) {
            return writeBlock(writer, entry.chunk());
        }
        EventEntry entry = (EventEntry) entries.remove();
        writer.writeEvent(entry.event());
        sentPosition = entry.nextPosition();
        return 0;
    }

    void clear() {
        closeRecords();
        entries.clear();
        heldEntryCount = 0;
        batchIndex = 0;
        size = 0;
    }

    private void addEntry(Entry entry) {
        entries.add(entry);
        addedEntryCount++;
        heldEntryCount += heldEntryCount > 0 ? 1 : 0;
    }

    private int writeBlock(PayloadWriter writer, LogChunk firstChunk) {
        String codec = findCodec(firstChunk.batches());
        long endOffset = firstChunk.lastStableOffset();
        RuntimeException failure = null;
        writer.beginBlock(streamId, sentPosition, codec);
        try {
            while (hasWritableEntry() && entries.peek() instanceof ChunkEntry entry) {
                endOffset = entry.chunk().lastStableOffset();
                if (!writeBatches(writer, entry.chunk().batches(), codec)) {
                    break;
                }
                entries.remove();
                batchIndex = 0;
                size -= entry.size();
                sentPosition = entry.chunk().nextPosition();
                caughtUpNanos = entry.caughtUpNanos();
            }
        } catch (RuntimeException e) {
            failure = e;
        }
        LogPosition afterLastRecord = writer.getBlockPosition();
        if (afterLastRecord.offset() > sentPosition.offset()) {
            sentPosition = afterLastRecord;
        }
        if (failure != null) {
            clear();
            onInvalidBatch.accept(failure);
        }
        return writer.endBlock(sentPosition, endOffset);
    }

    private String findCodec(List<LogBatch> batches) {
        for (int index = batchIndex; index < batches.size(); index++) {
            if (!batches.get(index).isMarker()) {
                return batches.get(index).codec();
            }
        }
        return "none";
    }

    /** Returns false if the block is full, or has another codec than the next batch, before the last batch ends. */
    private boolean writeBatches(PayloadWriter writer, List<LogBatch> batches, String codec) {
        for (; batchIndex < batches.size(); batchIndex++) {
            LogBatch batch = batches.get(batchIndex);
            if (!batch.isMarker() && (!batch.codec().equals(codec) || !writeRecords(writer, batch))) {
                return false;
            }
        }
        return true;
    }

    private boolean writeRecords(PayloadWriter writer, LogBatch batch) {
        while (!writer.isBlockFull()) {
            if (openRecords == null) {
                openRecords = batch.records().get();
            }
            LogRecord record = openRecords.readNext();
            if (record == null) {
                closeRecords();
                return true;
            }
            if (inspectsRecords && PrivateTopics.isConnectConfig(record)) {
                throw new PrivateRecordException(record.offset());
            }
            writer.writeRecord(record, batch.leaderEpoch());
        }
        return false;
    }

    private void closeRecords() {
        if (openRecords != null) {
            RecordIterator records = openRecords;
            openRecords = null;
            records.close();
        }
    }
}
