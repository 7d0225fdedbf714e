/** Queries and reports of the {@code positions} and {@code failover} commands. The client blocks its caller. */
package io.sitemirror.worker.position.query;
