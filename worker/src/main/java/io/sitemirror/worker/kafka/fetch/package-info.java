/**
 * Reads the logs of the local site: cursors over fetch sessions, and offset lookups. A reader, its cursors and all
 * callbacks are confined to one scheduler.
 */
package io.sitemirror.worker.kafka.fetch;
