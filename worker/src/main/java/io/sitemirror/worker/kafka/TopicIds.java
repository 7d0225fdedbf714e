package io.sitemirror.worker.kafka;

import io.sitemirror.worker.proto.TopicId;
import org.apache.kafka.common.Uuid;

/** Converts topic IDs to and from their Protobuf message. */
public final class TopicIds {
    private TopicIds() {}

    public static TopicId toProto(Uuid topicId) {
        return TopicId.newBuilder()
                .setMostSignificantBits(topicId.getMostSignificantBits())
                .setLeastSignificantBits(topicId.getLeastSignificantBits())
                .build();
    }

    public static Uuid fromProto(TopicId topicId) {
        return new Uuid(topicId.getMostSignificantBits(), topicId.getLeastSignificantBits());
    }
}
