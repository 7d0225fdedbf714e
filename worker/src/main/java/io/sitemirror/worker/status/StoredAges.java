package io.sitemirror.worker.status;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.Map;
import java.util.Set;

/**
 * The stored lag and checkpoint age of the shards that a worker's own figures do not cover, by remote site and shard
 * index. A shard without a stored time has {@link Long#MAX_VALUE}.
 *
 * @param firstCopyOrigins the sites of which the worker has a copy that may never have been complete
 * @param generation that of the worker's assignment
 */
public record StoredAges(
        Map<String, Map<Integer, Long>> recordsMs,
        Map<String, Map<Integer, Long>> positionsMs,
        @JsonSetter(nulls = Nulls.AS_EMPTY) Set<String> firstCopyOrigins,
        int generation) {
    /** The index of the leader's shard of records, which stands for the partitions without a copy. */
    public static final int LEADER_SHARD = -1;

    public StoredAges(Map<String, Map<Integer, Long>> recordsMs, Map<String, Map<Integer, Long>> positionsMs) {
        this(recordsMs, positionsMs, Set.of(), 0);
    }
}
