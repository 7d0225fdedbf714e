package io.sitemirror.gateway.site;

import io.sitemirror.gateway.log.OffsetLookup;
import io.sitemirror.gateway.numbering.Namespace;

/** The active site of one generation of a route, as the request handlers see it. Its parts are thread-safe. */
public record SiteContext(Namespace namespace, Partitions partitions, OffsetLookup lookup, GroupPositions positions) {}
