package io.sitemirror.worker.position.wire;

import io.sitemirror.client.OriginPosition;

/** A checkpoint as a connection sends it. */
public record WireCheckpoint(WireVersion version, OriginPosition position, String metadata) {}
