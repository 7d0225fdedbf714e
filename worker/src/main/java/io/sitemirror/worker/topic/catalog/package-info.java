/**
 * Stores the role of each local topic in the catalog topic, which every worker follows.
 *
 * <p>{@code __sitemirror.catalog} is compacted and has one partition with {@code flush.messages=1}. Its values are
 * {@code CatalogRecord} messages of {@code topic.proto}. A worker ignores keys of a later version than its own.
 *
 * <pre>{@code
 * v1/site/NONCE                the cluster's alias and shard count; the first such record is valid
 * v1/cluster/ALIAS             another site's cluster ID
 * v1/topic/NAME                a local topic's ID, partition count and exported configs
 * v1/copy/NAME                 a copy's origin and state; written before the topic is created, and never deleted
 * v1/adoption/NAME             per partition, the local and origin offsets at which MirrorMaker 2's records end
 * v1/acl/RULE_IN_BASE64        an imported ACL, and the catalog topic ID of each site that listed it;
 *                              one whose origin is the local site is a grant to the workers
 * v1/listed                    the first listing is complete
 * v2/batch-size/NAME           the largest batch that a copy has rejected
 * v2/kept-limits/NAME          the retention values that a copy keeps
 * v2/suspension/NAME           a copy's compaction is suspended
 * v3/delivered/ALIAS/TOPIC_ID  the last offsets of a size-limited topic that a disconnected site is known to have
 * v3/filter                    a hash of the settings that select topics, and their values of the last hour
 * v3/listed/ALIAS              the first topic list of another site has been applied
 * v3/refill/NAME               the topic ID of a recreated copy that no longer waits for consumers
 * v3/retention-margin/NAME     a copy has received a record without a timestamp
 * v4/former-acls/NAME          the imported denials that a copy keeps for the records of former topics
 * v4/withheld/NAME/TOPIC_ID    the principals that may read a copy, but not that origin topic
 * }</pre>
 *
 * <p>{@code __sitemirror.adoptions} repeats the {@code v1/adoption/} entries, and {@code __sitemirror.imported-acls}
 * the {@code v1/acl/} entries, so that they outlast a deletion of the catalog.
 */
package io.sitemirror.worker.topic.catalog;
