package io.sitemirror.worker.status;

import java.util.Map;

/**
 * The stored lag and checkpoint age of the shards that a worker's own figures do not cover, by remote site and shard
 * index. A shard without a stored time has {@link Long#MAX_VALUE}.
 */
public record StoredAges(Map<String, Map<Integer, Long>> recordsMs, Map<String, Map<Integer, Long>> positionsMs) {}
