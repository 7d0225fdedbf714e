package io.sitemirror.gateway.api;

/** What the clients of a listener may do, and how they see a topic. */
public enum ListenerRole {
    /** A topic is the union of all its origins. */
    CONSUMERS,
    /** A topic is the active site's own. */
    PRODUCERS
}
