/** The durable state of a position shard. See docs/position-commits.md. */
package io.sitemirror.worker.position.store;
