/**
 * Connects {@link io.sitemirror.worker.position.core} to a shard's log, store, transactions, connections and queries. It
 * turns their records into events, runs the lookups and timers, and carries out the plans. It makes no decision about an
 * offset. All classes belong to the shard's scheduler. The engines of different shards can import, convert, plan and encode
 * in parallel, so those steps use no connection or timer, and share only immutable or thread-safe objects.
 */
package io.sitemirror.worker.position.shell;
