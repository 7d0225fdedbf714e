/**
 * Converts between the virtual offsets and the local offsets of one partition. A <i>position</i> is a virtual offset that
 * stands for the first record at or above it. I/O is behind {@link io.sitemirror.gateway.log.LogAccess}.
 */
@NullMarked
package io.sitemirror.gateway.log;

import org.jspecify.annotations.NullMarked;
