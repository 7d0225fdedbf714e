/**
 * Message connections between workers, as their users see them. Each connection and its handler belong to the
 * single-threaded executor that the user supplies.
 */
package io.sitemirror.worker.link;
