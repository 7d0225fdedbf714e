/** The groups and positions of one shard, and every transition of them. */
package io.sitemirror.worker.position.state;
