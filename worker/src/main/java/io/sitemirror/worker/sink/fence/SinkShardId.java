package io.sitemirror.worker.sink.fence;

import io.sitemirror.worker.coordination.SiteAssignment;
import io.sitemirror.worker.coordination.WorkerInfo;
import java.util.List;
import org.apache.kafka.common.Uuid;

/** One shard of the copies of {@code origin}. */
public record SinkShardId(String origin, int index) {
    /** Returns the primary transactional ID. Fencing depends on it, so it is a stored format. */
    public String getTransactionalId() {
        return "__sitemirror.sink." + origin + "." + index;
    }

    /** Returns the backfill transactional ID of the session with this primary identity. It is a stored format too. */
    String getBackfillId(long primaryProducerId, int primaryEpoch) {
        return getTransactionalId() + ".backfill-" + primaryProducerId + "-" + primaryEpoch;
    }

    /**
     * Returns an unused transactional ID for a {@link PartitionClaim}. It writes no records, so no successor needs it.
     */
    String createClaimId() {
        return getTransactionalId() + ".claim-" + Uuid.randomUuid();
    }

    public boolean isOwnedBy(WorkerInfo worker, SiteAssignment assignment) {
        List<WorkerInfo> owners = assignment.sinkOwners().getOrDefault(origin, List.of());
        return index < owners.size() && owners.get(index).equals(worker);
    }
}
