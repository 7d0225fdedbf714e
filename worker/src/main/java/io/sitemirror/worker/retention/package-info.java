/**
 * Deletes the records of copies after their origins have. Only the site's leader does so, on the thread of
 * {@link io.sitemirror.worker.retention.RetentionService}, which owns all state of this package.
 */
package io.sitemirror.worker.retention;
