package io.sitemirror.worker.config;

/**
 * Settings of the copies.
 *
 * @param shards shard count that a site stores at its first start
 * @param factor replication factor of remote and internal topics; 0 selects 3, or the broker count if lower
 * @param syncAcls whether read ACLs are mirrored
 */
public record ReplicationConfig(int shards, int factor, boolean syncAcls) {}
