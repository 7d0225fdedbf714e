package io.sitemirror.worker.topic.reconcile;

import io.sitemirror.worker.topic.Restriction;
import io.sitemirror.worker.topic.TopicAccess;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Detects, as the leader, that a principal has lost its access to a local topic. */
final class RestrictionTracker {
    private static final int MAX_DELETED_TOPIC_COUNT = 10_000;

    private final Map<String, String> digestsByTopic = new HashMap<>();
    /** The last result for each name, in the order of use, so that the names of long deleted topics come first. */
    private final Map<String, Restriction> restrictionsByTopic = new LinkedHashMap<>(16, 0.75f, true);

    private @Nullable TopicAccess previousAccess;
    private @Nullable TopicAccess access;
    private boolean aclsKnown;

    /** Takes all ACLs of this cycle, because the source compares the digest with an unfiltered listing. */
    void updateAcls(AclReconciler.Result acls) {
        aclsKnown = !acls.unreadable();
        if (aclsKnown && (access == null || !access.hasSameRules(acls.policy(), acls.localAcls()))) {
            previousAccess = access;
            access = new TopicAccess(acls.policy(), acls.localAcls());
            digestsByTopic.clear();
        }
    }

    void retainTopics(Set<String> names) {
        digestsByTopic.keySet().retainAll(names);
        Iterator<String> oldestNames = restrictionsByTopic.keySet().iterator();
        while (restrictionsByTopic.size() > names.size() + MAX_DELETED_TOPIC_COUNT) {
            oldestNames.next();
            oldestNames.remove();
        }
    }

    /** Forgets the topics of a term that has ended, because another leader may restrict them meanwhile. */
    void clear() {
        restrictionsByTopic.clear();
    }

    /** Returns the restriction that follows {@code stored}, which is null for a topic ID that the catalog lacks. */
    Restriction findRestriction(String topic, @Nullable Restriction stored) {
        // The records of a former topic share the copy, so a recreated topic continues its restriction.
        Restriction restriction = computeRestriction(topic, stored != null ? stored : restrictionsByTopic.get(topic));
        restrictionsByTopic.put(topic, restriction);
        return restriction;
    }

    private Restriction computeRestriction(String topic, @Nullable Restriction stored) {
        TopicAccess current = access;
        if (!aclsKnown || current == null) {
            return stored != null ? stored : new Restriction(0, "");
        }
        String digest = digestsByTopic.computeIfAbsent(topic, name -> Restriction.computeDigest(current, name));
        if (stored == null) {
            // An earlier leader may have restricted a former topic of this name.
            return new Restriction(digest.isEmpty() ? 0 : System.currentTimeMillis(), digest);
        }
        if (stored.aclDigest().equals(digest)) {
            return stored;
        }
        boolean onlyExtended = previousAccess != null
                && Restriction.computeDigest(previousAccess, topic).equals(stored.aclDigest())
                && previousAccess.findAdditionalReaders(topic, current, topic).isEmpty();
        return new Restriction(
                onlyExtended ? stored.timeMs() : Math.max(stored.timeMs() + 1, System.currentTimeMillis()), digest);
    }
}
