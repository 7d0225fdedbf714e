package io.sitemirror.worker.testing;

import io.sitemirror.worker.coordination.Membership;
import io.sitemirror.worker.coordination.SiteAssignment;
import io.sitemirror.worker.coordination.WorkerInfo;
import io.sitemirror.worker.runtime.ObservableValue;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** A membership whose assignments the test sets through {@code getAssignments().set(...)}. */
public class StaticMembership implements Membership {
    private final ObservableValue<Map<String, SiteAssignment>> assignments = new ObservableValue<>(Map.of());
    private final String site;
    private final WorkerInfo self;
    private Predicate<String> siteReachability = otherSite -> false;

    public StaticMembership(String site, WorkerInfo self) {
        this.site = site;
        this.self = self;
    }

    @Override
    public WorkerInfo getSelf() {
        return self;
    }

    @Override
    public ObservableValue<Map<String, SiteAssignment>> getAssignments() {
        return assignments;
    }

    /** Without this call no other site counts as reachable, so connections to other sites are never relayed. */
    public void followReachability(SimulatedNetwork network) {
        siteReachability = otherSite -> network.areSitesConnected(site, otherSite);
    }

    @Override
    public boolean isSiteReachable(String otherSite) {
        return siteReachability.test(otherSite);
    }

    @Override
    public void confirmAssignment(Executor executor, Consumer<SiteAssignment> callback) {
        executor.execute(() -> callback.accept(assignments.get().get(site)));
    }
}
