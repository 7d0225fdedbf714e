package io.sitemirror.worker.topic;

import java.util.Map;
import org.apache.kafka.common.Uuid;

/**
 * A local copy of another site's topic, which exists and may be written.
 *
 * @param origin the last known state of the origin topic; it is stored locally, so it is known while the origin is dark
 * @param topicId the local topic's ID
 * @param partitionCount the local topic's partition count
 * @param maxMessageBytes the local topic's {@code max.message.bytes}
 * @param exported false if the origin deleted or excluded the topic, or is no longer configured
 * @param adoptedPrefixes what another replicator wrote, by partition index
 * @param aclsMissing whether copying waits, because the local cluster would disclose, duplicate or compact records
 */
public record RemoteTopic(
        OriginTopic origin,
        String name,
        Uuid topicId,
        int partitionCount,
        int maxMessageBytes,
        boolean exported,
        Map<Integer, AdoptedPrefix> adoptedPrefixes,
        CopyHistory history,
        boolean aclsMissing) {
    public RemoteTopic(
            OriginTopic origin, String name, Uuid topicId, int partitionCount, int maxMessageBytes, boolean exported) {
        this(origin, name, topicId, partitionCount, maxMessageBytes, exported, Map.of(), CopyHistory.INITIAL, false);
    }

    /** Returns this topic with {@code prefixes} as its adopted prefixes. */
    public RemoteTopic withAdoptedPrefixes(Map<Integer, AdoptedPrefix> prefixes) {
        return new RemoteTopic(
                origin, name, topicId, partitionCount, maxMessageBytes, exported, prefixes, history, aclsMissing);
    }

    public RemoteTopic withHistory(CopyHistory newHistory) {
        return new RemoteTopic(
                origin,
                name,
                topicId,
                partitionCount,
                maxMessageBytes,
                exported,
                adoptedPrefixes,
                newHistory,
                aclsMissing);
    }

    public RemoteTopic withAclsMissing(boolean missing) {
        return new RemoteTopic(
                origin, name, topicId, partitionCount, maxMessageBytes, exported, adoptedPrefixes, history, missing);
    }

    /** Returns whether the copy is being compacted because its origin was, or is about to be. */
    public boolean compactsForOrigin() {
        return origin.isCompacted() && !history.compactionPaused();
    }

    /** Returns the number of first partitions, to which a rule's start position applies. */
    public int getInitialPartitionCount() {
        return partitionCount - history.addedPartitionCount();
    }
}
