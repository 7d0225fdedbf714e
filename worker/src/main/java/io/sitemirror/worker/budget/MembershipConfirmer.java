package io.sitemirror.worker.budget;

import io.sitemirror.worker.coordination.Membership;
import io.sitemirror.worker.coordination.SiteAssignment;
import io.sitemirror.worker.runtime.Scheduler;
import java.util.function.ObjLongConsumer;

/** Asks the group coordinator to confirm the local assignment, one request at a time. */
final class MembershipConfirmer {
    private final Membership membership;
    private final Scheduler scheduler;
    private boolean pending;

    MembershipConfirmer(Membership membership, Scheduler scheduler) {
        this.membership = membership;
        this.scheduler = scheduler;
    }

    /** Calls {@code callback} with an assignment and a time until which no later generation existed. */
    void requestConfirmation(ObjLongConsumer<SiteAssignment> callback) {
        if (!pending) {
            pending = true;
            long requestNanos = scheduler.getNanoTime();
            membership.confirmAssignment(scheduler, assignment -> {
                pending = false;
                callback.accept(assignment, requestNanos);
            });
        }
    }
}
