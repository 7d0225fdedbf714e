package io.sitemirror.testbed.launcher;

/** The job of a testbed process. */
public enum Role {
    BROKER,
    /** A dedicated KRaft controller. On loopback, brokers are the controllers. */
    CONTROLLER,
    /** A SiteMirror worker or a MirrorMaker 2 node. */
    WORKER,
    /** The Kafka Connect process that runs MirrorMaker 2's checkpoint connectors; one per site. */
    CHECKPOINT_WORKER,
    SHAPER,
    GATEWAY
}
