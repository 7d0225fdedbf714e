/** The encoding of checkpoints on a link. An encoder or decoder belongs to one connection and its thread. */
package io.sitemirror.worker.position.wire;
