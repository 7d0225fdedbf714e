/**
 * Sends checkpoints to other sites and merges theirs.
 *
 * <p>A target subscribes to shards and polls, and the source answers with the current value of each changed position.
 * Checkpoint age is measured from the target's polls, on its own clock. If a site has received no update from another
 * for 3 s, a third site relays that site's checkpoints. A site that has lost its state gets its own checkpoints back.
 */
package io.sitemirror.worker.position.exchange;
