/**
 * Limits what one worker sends over a link to its leased rate and its reserve. The classes perform no I/O and belong to
 * the transport's thread.
 *
 * <p>Lease messages are sent first, then receipts, then control traffic such as checkpoints, then records. A sender
 * derives the queueing delay from the receipts. A data connection shrinks its window while that delay exceeds 120 ms,
 * so that checkpoints stay current when other traffic leaves less than the budget. A queue in the path releases its
 * content as a burst, so the sender charges that content to its lease a second time.
 */
package io.sitemirror.worker.link.pacing;
