package io.sitemirror.worker.position.core;

import org.apache.kafka.common.Uuid;

/**
 * A mirrored topic at this site: an origin or a copy.
 *
 * @param originId the origin's current topic ID, which equals {@code localId} at the origin
 */
public record TopicView(String originSite, String originName, Uuid originId, Uuid localId, int partitionCount) {}
