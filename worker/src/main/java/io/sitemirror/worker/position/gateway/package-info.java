/** Answers the queries of gateways about positions and logs, on the thread of the position shards. */
package io.sitemirror.worker.position.gateway;
