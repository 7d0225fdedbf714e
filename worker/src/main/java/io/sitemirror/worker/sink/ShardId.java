package io.sitemirror.worker.sink;

import io.sitemirror.worker.coordination.SiteAssignment;
import io.sitemirror.worker.coordination.WorkerInfo;
import java.util.List;

/** One shard of the copies of {@code origin}. */
record ShardId(String origin, int index) {
    /** Returns the primary transactional ID. Fencing depends on it, so it is a stored format. */
    String getTransactionalId() {
        return "__sitemirror.sink." + origin + "." + index;
    }

    boolean isOwnedBy(WorkerInfo worker, SiteAssignment assignment) {
        List<WorkerInfo> owners = assignment.sinkOwners().getOrDefault(origin, List.of());
        return index < owners.size() && owners.get(index).equals(worker);
    }
}
