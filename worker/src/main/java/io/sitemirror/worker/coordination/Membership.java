package io.sitemirror.worker.coordination;

import io.sitemirror.worker.runtime.ObservableValue;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** This worker's view of who owns what. It may be stale; safety comes from fencing. Thread-safe. */
public interface Membership {
    WorkerInfo getSelf();

    /** Returns the last known assignment by site, including the local one. A site is absent until first heard from. */
    ObservableValue<Map<String, SiteAssignment>> getAssignments();

    /**
     * Calls {@code callback} with the local assignment once the group coordinator has confirmed it in a request sent
     * after this call. A fenced task does this before it fences again.
     */
    void confirmAssignment(Executor executor, Consumer<SiteAssignment> callback);
}
