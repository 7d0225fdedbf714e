package io.sitemirror.worker.position.store;

import com.google.protobuf.ByteString;
import io.sitemirror.client.ClampedPosition;
import io.sitemirror.worker.kafka.fetch.LogCursor;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.group.GroupRecord;
import io.sitemirror.worker.kafka.group.GroupRecordDecoder;
import io.sitemirror.worker.position.session.ShardId;
import io.sitemirror.worker.position.session.ShardSession;
import io.sitemirror.worker.position.session.WriteDelay;
import io.sitemirror.worker.topic.TopicNames;
import java.time.Duration;
import java.util.Base64;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Prototype: stores a shard's state as commit metadata of control groups in its own partition of {@code
 * __consumer_offsets}. It neither fences a former owner, nor migrates, refreshes or splits records.
 */
final class ControlGroupStore {
    private static final String GROUP_PREFIX = TopicNames.INTERNAL_PREFIX + "state.";
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);

    private final Map<ByteString, Integer> slotsByKey = new HashMap<>();
    private final Map<ByteString, ByteString> values = new LinkedHashMap<>();
    private final Map<Integer, String> changedSlots = new TreeMap<>();
    private final ShardSession session;
    private final Consumer<FencedPartition.Content> onLoaded;
    private final Runnable onStored;
    private @Nullable LogCursor cursor;
    private int nextSlot;
    private int requestCount;
    private long revision;
    private long durableRevision;
    private long progressNanos;

    ControlGroupStore(ShardSession session, Consumer<FencedPartition.Content> onLoaded, Runnable onStored) {
        this.session = session;
        this.onLoaded = onLoaded;
        this.onStored = onStored;
    }

    void acquireClaim() {
        cursor = session.openCursor(session.getShard().getOffsetsPartition(), 0, chunk -> {
            chunk.batches().forEach(batch -> batch.readRecords().forEach(this::loadRecord));
            if (chunk.nextPosition().offset() >= chunk.highWatermark()) {
                Objects.requireNonNull(cursor).cancel();
                onLoaded.accept(new FencedPartition.Content(Map.copyOf(values), 0, -1, Set.of()));
            }
        });
    }

    void putValue(ByteString key, @Nullable ByteString value) {
        if (!Objects.equals(value, value == null ? values.remove(key) : values.put(key, value))) {
            progressNanos = isDurable() ? session.getNanoTime() : progressNanos;
            revision++;
            changedSlots.put(
                    slotsByKey.computeIfAbsent(key, unused -> nextSlot++),
                    encodeText(key) + (value == null ? "" : " " + encodeText(value)));
        }
    }

    long getRevision() {
        return revision;
    }

    boolean isDurable() {
        return changedSlots.isEmpty();
    }

    boolean isDurable(long maxRevision) {
        return maxRevision <= durableRevision;
    }

    @Nullable
    WriteDelay findDelay() {
        return isDurable() ? null : new WriteDelay(session.getShard().getOffsetsPartition(), progressNanos, null);
    }

    /** A control group has one slot for each partition of {@code __consumer_offsets}. */
    void sendChanges() {
        if (requestCount > 0) {
            return;
        }
        int slotCount = session.getShard().count();
        Map<Integer, Map<TopicPartition, String>> slotsByGroup = new TreeMap<>();
        changedSlots.forEach((slot, text) -> slotsByGroup
                .computeIfAbsent(slot / slotCount, unused -> new HashMap<>())
                .put(new TopicPartition(GroupRecord.TOPIC, slot % slotCount), text));
        requestCount = slotsByGroup.size();
        slotsByGroup.forEach(this::sendGroup);
    }

    private void sendGroup(int groupIndex, Map<TopicPartition, String> slots) {
        ShardId shard = session.getShard();
        String group = IntStream.iterate(0, suffix -> suffix + 1)
                .mapToObj(suffix -> GROUP_PREFIX + groupIndex + "." + suffix)
                .filter(name -> ClampedPosition.getGroupPartition(name, shard.count()) == shard.index())
                .findFirst()
                .orElseThrow();
        Runnable onSuccess = () -> {
            slots.forEach((key, text) -> changedSlots.remove(groupIndex * shard.count() + key.partition(), text));
            requestCount--;
            durableRevision = isDurable() ? revision : durableRevision;
            sendChanges();
            onStored.run();
        };
        session.getContext()
                .writer()
                .commitMetadata(
                        group,
                        slots,
                        session.guardTask(onSuccess),
                        failure -> session.scheduleTask(RETRY_DELAY, () -> sendGroup(groupIndex, slots)));
    }

    private void loadRecord(LogRecord record) {
        if (record.key() != null
                && GroupRecordDecoder.decode(record.key(), record.value()) instanceof GroupRecord.OffsetCommit commit
                && commit.group().startsWith(GROUP_PREFIX)) {
            int groupIndex = Integer.parseInt(commit.group()
                    .substring(GROUP_PREFIX.length(), commit.group().lastIndexOf('.')));
            int slot =
                    groupIndex * session.getShard().count() + commit.partition().partition();
            List<ByteString> parts = Stream.of(commit.metadata().split(" ", -1))
                    .map(text -> ByteString.copyFrom(Base64.getDecoder().decode(text)))
                    .toList();
            slotsByKey.put(parts.get(0), slot);
            nextSlot = Math.max(nextSlot, slot + 1);
            values.compute(parts.get(0), (key, previous) -> parts.size() == 1 ? null : parts.get(1));
        }
    }

    private static String encodeText(ByteString bytes) {
        return Base64.getEncoder().encodeToString(bytes.toByteArray());
    }
}
