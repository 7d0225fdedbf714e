/**
 * The durable state of a position shard.
 *
 * <p>A group's start, rewind, deletion or conflict is stored before it is exported, and a lineage that lowers an offset
 * before its translation. An ordinary advance is stored only in periodic snapshots, because a successor recovers it
 * from the committed offset and from its source.
 *
 * <p>{@code __sitemirror.checkpoints} and {@code __sitemirror.clamped-positions} are compacted and partitioned like
 * {@code __consumer_offsets}. Each partition is created on the brokers of the offsets partition with the same index, so
 * that no other broker's failure delays the shard. If either topic is deleted, workers rebuild their state from
 * {@code __consumer_offsets} and the other sites.
 *
 * <p>The records are not transactional. Each has the header {@code writer}: version 1 (1 byte), owner ID (8), attempt
 * (4) and expected offset (8), all big-endian. A record is valid only at exactly that offset, so an owner that has
 * missed another's record writes nothing valid. Each owner also uses the next epoch of a reserved producer ID, so that
 * the broker rejects a former owner's batches.
 *
 * <p>In {@code __sitemirror.checkpoints}, the first key byte is 2 for the state, followed by a key of
 * {@code checkpoint.proto}; 3 for the store's own records; and 1 for the state of release 0.1.0. Workers convert the
 * state of earlier releases when they load it, and also write the fields that 023d4171 reads. Clients read
 * {@code __sitemirror.clamped-positions}, so docs/interceptor.md specifies its format.
 */
package io.sitemirror.worker.position.store;
