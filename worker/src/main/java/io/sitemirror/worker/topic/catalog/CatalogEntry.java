package io.sitemirror.worker.topic.catalog;

import io.sitemirror.client.OriginPartition;
import io.sitemirror.worker.topic.AdoptedPrefix;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCodec;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclBinding;

/** One record of the catalog topic. A later entry replaces an earlier one with the same key. */
public sealed interface CatalogEntry {
    /** Every key starts with the format version that introduced its entry. Workers ignore later versions. */
    String KEY_PREFIX = "v1/";

    String VERSION_2_KEY_PREFIX = "v2/";

    String VERSION_3_KEY_PREFIX = "v3/";
    String VERSION_4_KEY_PREFIX = "v4/";

    String getKey();

    /** A proposal for the cluster's alias and shard count. The first is valid; {@code nonce} prevents its compaction. */
    record Site(String nonce, String alias, int shardCount) implements CatalogEntry {
        @Override
        public String getKey() {
            return KEY_PREFIX + "site/" + nonce;
        }
    }

    /** The cluster ID of another site. */
    record ClusterBinding(String alias, String clusterId) implements CatalogEntry {
        @Override
        public String getKey() {
            return KEY_PREFIX + "cluster/" + alias;
        }
    }

    /** Follows the entries of the first topic listing. */
    record ListingComplete() implements CatalogEntry {
        @Override
        public String getKey() {
            return KEY_PREFIX + "listed";
        }
    }

    /**
     * A topic of the local cluster.
     *
     * @param configs empty if and only if this incarnation was never exported, or is private
     */
    record Local(String name, Uuid topicId, int partitionCount, Map<String, String> configs) implements CatalogEntry {
        static String toKey(String name) {
            return KEY_PREFIX + "topic/" + name;
        }

        @Override
        public String getKey() {
            return toKey(name);
        }
    }

    /** Reserves a topic name for a copy. It precedes the topic's creation and is never deleted. */
    record Copy(RemoteTopic topic) implements CatalogEntry {
        /** Returns the entry of a copy that may not be written. */
        public static Copy createReservation(OriginTopic origin, boolean exported) {
            return create(origin, Uuid.ZERO_UUID, 0, 0, exported);
        }

        public static Copy create(
                OriginTopic origin, Uuid topicId, int partitionCount, int maxMessageBytes, boolean exported) {
            return new Copy(new RemoteTopic(
                    origin,
                    OriginPartition.getRemoteTopicName(origin.site(), origin.name()),
                    topicId,
                    partitionCount,
                    maxMessageBytes,
                    exported));
        }

        static String toKey(String name) {
            return KEY_PREFIX + "copy/" + name;
        }

        boolean isWritable() {
            return !topic.topicId().equals(Uuid.ZERO_UUID);
        }

        @Override
        public String getKey() {
            return toKey(topic.name());
        }
    }

    /** The prefixes, by partition index, that another replicator wrote to the incarnation {@code topicId} of a copy. */
    record Adoption(String name, Uuid topicId, Map<Integer, AdoptedPrefix> prefixes) implements CatalogEntry {
        static String toKey(String name) {
            return KEY_PREFIX + "adoption/" + name;
        }

        @Override
        public String getKey() {
            return toKey(name);
        }
    }

    /** Marks an ACL as created by the workers. It precedes the ACL's creation and outlives its deletion. {@code otherSites} also have it.
     * {@code catalogIds} has the ID of each such site's catalog topic when it last listed the ACL, if that is known. A slash and a denial's version can follow.
     * A denial with {@code protectsFormerRecords} stands for {@link FormerReaders}, and ends with them. */
    record ImportedAcl(
            String originSite,
            AclBinding binding,
            Set<String> otherSites,
            Map<String, String> catalogIds,
            boolean protectsFormerRecords)
            implements CatalogEntry {
        public ImportedAcl(
                String originSite, AclBinding binding, Set<String> otherSites, Map<String, String> catalogIds) {
            this(originSite, binding, otherSites, catalogIds, false);
        }

        public ImportedAcl(String originSite, AclBinding binding) {
            this(originSite, binding, Set.of(), Map.of());
        }

        @Override
        public String getKey() {
            return KEY_PREFIX + "acl/"
                    + Base64.getEncoder()
                            .encodeToString(TopicCodec.encodeAcl(binding).toByteArray());
        }
    }

    /**
     * The copy {@code name} had imported ACLs when its origin stopped exporting the topic {@code originTopicId}.
     *
     * @param denials those of Read, with the copy's literal name, also for later topics that have ended
     */
    record FormerAcls(String originSite, String name, Uuid originTopicId, Set<AclBinding> denials)
            implements CatalogEntry {
        public static String toKey(String name) {
            return VERSION_4_KEY_PREFIX + "former-acls/" + name;
        }

        @Override
        public String getKey() {
            return toKey(name);
        }
    }

    /** The principals whose imported grants covered the copy {@code name} when its origin stopped exporting {@code originTopicId}. */
    record FormerReaders(String name, Uuid originTopicId, Set<String> principals) implements CatalogEntry {
        public static String toKey(String name, Uuid originTopicId) {
            return VERSION_4_KEY_PREFIX + "former-readers/" + name + "/" + originTopicId;
        }

        @Override
        public String getKey() {
            return toKey(name, originTopicId);
        }
    }

    /** The principals because of which the copy {@code name} was last refused the records of {@code originTopicId}. */
    record WithheldReaders(String name, Uuid originTopicId, Set<String> principals) implements CatalogEntry {
        @Override
        public String getKey() {
            return VERSION_4_KEY_PREFIX + "withheld/" + name + "/" + originTopicId;
        }
    }

    /** The largest batch that a copy has rejected. */
    record RequiredBatchSize(String name, int sizeInBytes) implements CatalogEntry {
        static String toKey(String name) {
            return VERSION_2_KEY_PREFIX + "batch-size/" + name;
        }

        @Override
        public String getKey() {
            return toKey(name);
        }
    }

    /**
     * By config name, the limits below which the incarnation {@code topicId} of a copy does not follow its origin.
     *
     * @param formerLimits what the records of former topics need of them; an operator has chosen the rest
     */
    record KeptLimits(String name, Uuid topicId, Map<String, Long> limits, Map<String, Long> formerLimits)
            implements CatalogEntry {
        public KeptLimits(String name, Uuid topicId, Map<String, Long> limits) {
            this(name, topicId, limits, limits);
        }

        static String toKey(String name) {
            return VERSION_2_KEY_PREFIX + "kept-limits/" + name;
        }

        @Override
        public String getKey() {
            return toKey(name);
        }
    }

    /** Exists until a copy's compaction has resumed. Another {@code nonce} extends the suspension. */
    record CompactionSuspension(String name, long nonce) implements CatalogEntry {
        static String toKey(String name) {
            return VERSION_2_KEY_PREFIX + "suspension/" + name;
        }

        @Override
        public String getKey() {
            return toKey(name);
        }
    }

    /** A copy has received a record without a timestamp. */
    record RetentionMargin(String name) implements CatalogEntry {
        @Override
        public String getKey() {
            return VERSION_3_KEY_PREFIX + "retention-margin/" + name;
        }
    }

    /** The incarnation {@code topicId} of a recreated copy no longer waits for the consumers of the deleted one. */
    record RefillRelease(String name, Uuid topicId) implements CatalogEntry {
        @Override
        public String getKey() {
            return VERSION_3_KEY_PREFIX + "refill/" + name;
        }
    }

    /** Random IDs of the recent states of this site's denials, oldest first, and a digest of the last state. */
    record DenialVersions(String digest, List<Long> versions) implements CatalogEntry {
        public static final String KEY = VERSION_3_KEY_PREFIX + "denials";

        @Override
        public String getKey() {
            return KEY;
        }
    }

    /**
     * The end offsets of a size-limited local topic at {@code timeMs}, shortly before {@code target} disconnected.
     *
     * @param topicId {@link Uuid#ZERO_UUID} in an entry without offsets, whose time holds for all topics
     * @param endOffsets by partition index; a partition is missing if no delivery of it is known
     */
    record DeliveredOffsets(String target, Uuid topicId, Map<Integer, Long> endOffsets, long timeMs)
            implements CatalogEntry {
        public static String toKey(String target, Uuid topicId) {
            return VERSION_3_KEY_PREFIX + "delivered/" + target + "/" + topicId;
        }

        public boolean coversAllTopics() {
            return topicId.equals(Uuid.ZERO_UUID);
        }

        @Override
        public String getKey() {
            return toKey(target, topicId);
        }
    }

    /** Follows the copies of the first topic list from another site. That list may be empty. */
    record ListedSite(String alias) implements CatalogEntry {
        @Override
        public String getKey() {
            return VERSION_3_KEY_PREFIX + "listed/" + alias;
        }
    }

    /**
     * A hash of the settings that select topics, and the wall-clock time at which a leader first used them.
     *
     * @param selections all recent settings, or none if they are unknown
     */
    record TopicFilter(int hash, long changedMs, List<TopicSelection> selections) implements CatalogEntry {
        static final String KEY = VERSION_3_KEY_PREFIX + "filter";

        @Override
        public String getKey() {
            return KEY;
        }
    }
}
