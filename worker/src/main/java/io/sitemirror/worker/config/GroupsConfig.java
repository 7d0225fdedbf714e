package io.sitemirror.worker.config;

import java.util.List;

/** Which groups' positions are mirrored. */
public record GroupsConfig(
        @Setting(description = "Groups whose positions are mirrored.", defaultValue = "['.*']")
        List<NamePattern> include,

        @Setting(description = "Groups not to mirror, even if included.", defaultValue = "[]")
        List<NamePattern> exclude,

        @Setting(
                description = "Resolves conflicts of groups that advance at several sites. The first match applies.",
                defaultValue = "[]")
        List<GroupOwner> owners)
        implements NameFilter {}
