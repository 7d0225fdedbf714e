/** Keeps the translation state of each local partition, and reports when a result may have changed. */
package io.sitemirror.worker.offsetsync.translation;
