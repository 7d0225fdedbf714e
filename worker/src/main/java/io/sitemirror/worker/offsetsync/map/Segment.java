package io.sitemirror.worker.offsetsync.map;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.kafka.fetch.LogPosition;

/**
 * A part of a copy within which origin offsets and leader epochs increase. A divergence or a new incarnation of the
 * origin topic starts the next one.
 *
 * @param previousEnd the origin position at which the preceding segment ended
 */
public record Segment(long copyOffset, OriginPosition start, LogPosition previousEnd) {}
