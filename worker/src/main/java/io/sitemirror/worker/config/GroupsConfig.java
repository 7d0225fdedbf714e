package io.sitemirror.worker.config;

import java.util.List;

/** Which groups' positions are mirrored. */
public record GroupsConfig(List<NamePattern> include, List<NamePattern> exclude, List<GroupOwner> owners)
        implements NameFilter {}
