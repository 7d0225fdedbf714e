/** Reads the bounds, leader epochs and headers of a local partition, and validates offset maps against them. */
package io.sitemirror.worker.offsetsync.log;
