/** Immutable snapshots that components publish for the status command, the status page and metrics. */
package io.sitemirror.worker.status;
