package io.sitemirror.worker.position.wire;

import io.sitemirror.worker.proto.CheckpointGeneration;

/** The part of a checkpoint that an advance leaves unchanged. A connection sends each distinct value once. */
public interface WireVersion {
    String site();

    CheckpointGeneration toProto();
}
