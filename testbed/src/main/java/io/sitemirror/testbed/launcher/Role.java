package io.sitemirror.testbed.launcher;

/** The job of a testbed process. */
public enum Role {
    BROKER,
    /** A SiteMirror worker or a MirrorMaker 2 node. */
    WORKER,
    /** The Kafka Connect process that runs MirrorMaker 2's checkpoint connectors; one per site. */
    CHECKPOINT_WORKER,
    SHAPER
}
