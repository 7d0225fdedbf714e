/** Plans translations and commits them in transactions. See docs/position-commits.md. */
package io.sitemirror.worker.position.commit;
