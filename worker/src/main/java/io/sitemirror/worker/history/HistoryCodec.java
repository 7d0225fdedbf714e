package io.sitemirror.worker.history;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.kafka.TopicIds;
import io.sitemirror.worker.proto.HistoryEntries;
import io.sitemirror.worker.proto.OriginCoordinates;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.Uuid;

/** Converts histories to and from their Protobuf message, for links and for stored data. */
public final class HistoryCodec {
    private HistoryCodec() {}

    public static HistoryEntries encodeHistory(OriginHistory history) {
        return encodeEntries(history.listEntries(), history.getHeadId());
    }

    public static HistoryEntries encodeEntries(List<HistoryEntry> entries, long headId) {
        HistoryEntries.Builder message = HistoryEntries.newBuilder().setHeadId(headId);
        Uuid previousTopicId = Uuid.ZERO_UUID;
        long previousId = HistoryEntry.NO_ID;
        for (HistoryEntry entry : entries) {
            HistoryEntries.Entry.Builder encoded = message.addEntriesBuilder()
                    .setId(entry.id())
                    .setLeaderEpoch(entry.leaderEpoch())
                    .setStartOffset(entry.startOffset())
                    .setIncarnation(entry.incarnation());
            if (!entry.topicId().equals(previousTopicId)) {
                encoded.setTopicId(TopicIds.toProto(entry.topicId()));
            }
            if (entry.predecessorId() != previousId) {
                encoded.setPredecessorId(entry.predecessorId());
            }
            previousTopicId = entry.topicId();
            previousId = entry.id();
        }
        return message.build();
    }

    /** Throws {@link IllegalArgumentException} if an entry is invalid. */
    public static OriginHistory decodeHistory(HistoryEntries message) {
        return message.getEntriesCount() == 0
                ? OriginHistory.EMPTY
                : OriginHistory.of(decodeEntries(message), message.getHeadId());
    }

    /** Throws {@link IllegalArgumentException} if an entry is invalid. */
    public static List<HistoryEntry> decodeEntries(HistoryEntries message) {
        List<HistoryEntry> entries = new ArrayList<>(message.getEntriesCount());
        Uuid topicId = Uuid.ZERO_UUID;
        long previousId = HistoryEntry.NO_ID;
        for (HistoryEntries.Entry encoded : message.getEntriesList()) {
            topicId = encoded.hasTopicId() ? TopicIds.fromProto(encoded.getTopicId()) : topicId;
            entries.add(new HistoryEntry(
                    encoded.getId(),
                    topicId,
                    encoded.getLeaderEpoch(),
                    encoded.getStartOffset(),
                    encoded.hasPredecessorId() ? encoded.getPredecessorId() : previousId,
                    encoded.getIncarnation()));
            previousId = encoded.getId();
        }
        return entries;
    }

    /** Decodes the entries of one history that another site has sent. */
    public static List<HistoryEntry> decodePeerEntries(HistoryEntries message) throws ProtocolException {
        if (message.getEntriesCount() > 2 * OriginHistory.MAX_ENTRY_COUNT) {
            throw new ProtocolException("A history has %d entries, expected at most %d"
                    .formatted(message.getEntriesCount(), 2 * OriginHistory.MAX_ENTRY_COUNT));
        }
        try {
            return decodeEntries(message);
        } catch (IllegalArgumentException e) {
            throw new ProtocolException(e.getMessage());
        }
    }

    public static OriginCoordinates encodePosition(OriginPosition position) {
        return OriginCoordinates.newBuilder()
                .setTopicId(TopicIds.toProto(position.topicId()))
                .setLeaderEpoch(position.leaderEpoch())
                .setOffset(position.offset())
                .build();
    }

    public static OriginPosition decodePosition(OriginCoordinates message) {
        return new OriginPosition(
                TopicIds.fromProto(message.getTopicId()), message.getLeaderEpoch(), message.getOffset());
    }
}
