/**
 * Limits what one worker sends over a link to its leased rate and its reserve. The classes perform no I/O and belong to
 * the transport's thread.
 *
 * <p>Lease messages are sent first, then receipts, then control traffic such as checkpoints, then records. A sender
 * derives the queueing delay from the receipts. A data connection shrinks its window while that delay exceeds 120 ms,
 * so that checkpoints stay current when other traffic leaves less than the budget. A queue in the path releases its
 * content as a burst, so the sender leaves room for that content in each second.
 *
 * <p>A sender that has paused or lacked data catches up at 1.5 times its rate, by up to 150 ms, as far as every second
 * stays within its lease.
 */
package io.sitemirror.worker.link.pacing;
