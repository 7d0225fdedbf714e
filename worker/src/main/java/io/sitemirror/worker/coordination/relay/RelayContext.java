package io.sitemirror.worker.coordination.relay;

import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.coordination.Membership;
import io.sitemirror.worker.coordination.SiteAssignment;
import io.sitemirror.worker.coordination.WorkerInfo;
import io.sitemirror.worker.link.Transport;
import io.sitemirror.worker.runtime.Scheduler;
import java.util.List;

/**
 * What the relay classes of one thread share.
 *
 * @param transport the transport of direct connections
 */
record RelayContext(String site, Transport transport, Scheduler scheduler, Membership membership) {
    List<WorkerInfo> getWorkers(String workerSite) {
        SiteAssignment assignment = membership.getAssignments().get().get(workerSite);
        return assignment == null ? List.of() : assignment.workers();
    }

    boolean isMember(String workerSite, HostPort address) {
        return getWorkers(workerSite).stream()
                .anyMatch(worker -> worker.address().equals(address));
    }

    /** Returns whether another worker may reach {@code address}. No worker reaches a dark site. */
    boolean isRelayUseful(String targetSite, HostPort address) {
        return (targetSite.equals(site) || membership.isSiteReachable(targetSite)) && isMember(targetSite, address);
    }
}
