package io.sitemirror.worker.coordination;

/**
 * The values that all workers of a site share for the lifetime of its Kafka cluster.
 *
 * @param shardCount the shard count stored at the site's first start
 * @param positionShardCount the partition count of {@code __consumer_offsets}
 */
public record SiteIdentity(String clusterId, int shardCount, int positionShardCount) {}
