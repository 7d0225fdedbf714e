package io.sitemirror.worker.status;

/**
 * The partitions of a flow that have a backlog, or are not known to have none.
 *
 * @param unchangedMs time since one of them advanced, or any partition began or ceased to lag
 * @param joiningPartitionCount the partitions that were just taken over or created, and whose lag is still unknown
 */
public record CatchUpStatus(long laggingPartitionCount, long unchangedMs, long joiningPartitionCount) {}
