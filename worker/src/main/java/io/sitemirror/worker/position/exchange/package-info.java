/** Sends checkpoints to other sites and merges theirs. */
package io.sitemirror.worker.position.exchange;
