/**
 * Divides each link's budget among the workers of all its sites. The leader of the site that owns a link grants leases,
 * and every worker paces its own traffic by its lease. All classes run on the thread of the pacers.
 */
package io.sitemirror.worker.budget;
