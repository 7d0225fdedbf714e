package io.sitemirror.worker.coordination;

import io.sitemirror.worker.runtime.ObservableValue;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** This worker's view of who owns what. It may be stale; safety comes from fencing. Thread-safe. */
public interface Membership {
    WorkerInfo getSelf();

    /** Returns whether this worker is the leader of {@code site}, as far as it knows. */
    default boolean isLeaderOf(String site) {
        SiteAssignment assignment = getAssignments().get().get(site);
        return assignment != null && assignment.leader().equals(getSelf());
    }

    /** Returns the last known assignment by site, including the local one. A site is absent until first heard from. */
    ObservableValue<Map<String, SiteAssignment>> getAssignments();

    /** Returns whether this worker or a local peer currently receives the assignment of {@code otherSite}. */
    boolean isSiteReachable(String otherSite);

    /**
     * Calls {@code callback} with the local assignment once the group coordinator has confirmed it in a request sent
     * after this call. A fenced task does this before it fences again.
     */
    void confirmAssignment(Executor executor, Consumer<SiteAssignment> callback);
}
