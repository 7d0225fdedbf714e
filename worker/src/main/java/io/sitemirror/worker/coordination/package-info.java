/**
 * Decides which worker owns each shard, and tells every worker of every site. All mutable state belongs to one
 * scheduler; other packages use the thread-safe {@link io.sitemirror.worker.coordination.Membership}.
 */
package io.sitemirror.worker.coordination;
