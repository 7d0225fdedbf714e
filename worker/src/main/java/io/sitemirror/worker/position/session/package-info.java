/** The ownership of a position shard: its resources, its lifetime and its claim. */
package io.sitemirror.worker.position.session;
