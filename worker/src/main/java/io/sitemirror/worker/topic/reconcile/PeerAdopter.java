package io.sitemirror.worker.topic.reconcile;

import io.sitemirror.worker.topic.AdoptedPrefix;
import io.sitemirror.worker.topic.OriginTopic;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Uuid;

/**
 * Gives a new copy of a lost origin the records that its peers have adopted, before the copy becomes writable. The reconciler
 * thread calls it in each cycle, and it does not block.
 */
@FunctionalInterface
public interface PeerAdopter {
    /**
     * A copy that is not writable yet.
     *
     * @param topicId that of the local topic, or zero if it does not exist
     * @param peers the sites whose copies have adopted records
     * @param configured whether this leader has set the topic's configs for a {@link Pending} result
     */
    record Candidate(String name, Uuid topicId, OriginTopic origin, List<String> peers, boolean configured) {}

    /** The state of one candidate. */
    sealed interface Progress {}

    /** No peer retains adopted records, or the local topic has other ones. The copy is created, adopted or refused as usual. */
    record Unneeded() implements Progress {}

    /** The topic must be created, and stay reserved. */
    record TopicMissing() implements Progress {}

    /**
     * The copy must be neither created nor written in this cycle.
     *
     * @param requiresConfigs whether the topic is empty or proven to be the copy, and its configs must follow the catalog's requirements
     */
    record Pending(String cause, boolean requiresConfigs) implements Progress {
        public Pending(String cause) {
            this(cause, false);
        }
    }

    /** The copy continues after {@code prefixes}, which is keyed by partition index. */
    record Complete(Map<Integer, AdoptedPrefix> prefixes) implements Progress {}

    /** Starts or continues the work for {@code candidate}. It ends soon after the calls do. */
    Progress advanceTransfer(Candidate candidate);
}
