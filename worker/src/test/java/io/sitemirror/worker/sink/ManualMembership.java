package io.sitemirror.worker.sink;

import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.coordination.SiteAssignment;
import io.sitemirror.worker.coordination.WorkerInfo;
import io.sitemirror.worker.testing.StaticMembership;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** One worker's view of an assignment that a test controls. The view is stale until {@link #refreshView}. */
final class ManualMembership extends StaticMembership {
    static final String SITE = "harbor";

    private final List<WorkerInfo> owners;

    /** Creates a view of {@code owners}, the mutable list of the owner of each shard. */
    ManualMembership(int incarnation, List<WorkerInfo> owners) {
        super(SITE, new WorkerInfo(new HostPort("127.0.0.1", 1), incarnation));
        this.owners = owners;
    }

    void refreshView() {
        getAssignments().set(Map.of(SITE, createAssignment()));
    }

    @Override
    public void confirmAssignment(Executor executor, Consumer<SiteAssignment> callback) {
        executor.execute(() -> callback.accept(createAssignment()));
    }

    private SiteAssignment createAssignment() {
        WorkerInfo self = getSelf();
        return new SiteAssignment(
                SITE, 1, List.of(self), self, List.of(), Map.of(InMemoryOrigin.SITE, List.copyOf(owners)), List.of());
    }
}
