/**
 * Limits what one worker sends over a link to its leased rate and its reserve. The classes perform no I/O and belong to
 * the transport's thread.
 */
package io.sitemirror.worker.link.pacing;
