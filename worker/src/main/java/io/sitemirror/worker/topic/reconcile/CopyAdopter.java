package io.sitemirror.worker.topic.reconcile;

import io.sitemirror.worker.topic.AdoptedPrefix;
import io.sitemirror.worker.topic.OriginTopic;
import java.util.List;
import java.util.Map;

/** Takes copies over from another replicator. The reconciler thread calls it in each cycle, and it may block. */
@FunctionalInterface
public interface CopyAdopter {
    /**
     * A copy that is not writable yet.
     *
     * @param partitionCount that of the local topic, or 0 if it does not exist
     */
    record Candidate(String name, int partitionCount, OriginTopic origin) {}

    /** The result for one candidate. */
    sealed interface Decision {}

    /** The copy continues after {@code prefixes}, which is keyed by partition index. */
    record Adopted(Map<Integer, AdoptedPrefix> prefixes) implements Decision {}

    /** The copy must be neither created nor written in this cycle. */
    record Deferred(String cause, String fix) implements Decision {}

    /** Returns the decisions by the copy's name. A candidate without one is created, adopted or refused as usual. */
    Map<String, Decision> inspectCandidates(String originSite, List<Candidate> candidates);
}
