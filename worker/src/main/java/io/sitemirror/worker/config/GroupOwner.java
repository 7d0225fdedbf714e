package io.sitemirror.worker.config;

/** Resolves position conflicts of the matching groups in favor of one site. */
public record GroupOwner(NamePattern pattern, String site) {}
