/** The worker's read-only view for operators: site status, metrics, health, readiness and the status page. */
package io.sitemirror.worker.http;
