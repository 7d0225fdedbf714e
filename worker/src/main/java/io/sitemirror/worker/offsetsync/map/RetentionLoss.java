package io.sitemirror.worker.offsetsync.map;

import io.sitemirror.worker.offsetsync.OriginGap;

/** Origin records that retention removed before they were copied. They would have preceded {@code copyOffset}. */
public record RetentionLoss(long copyOffset, OriginGap gap) {}
