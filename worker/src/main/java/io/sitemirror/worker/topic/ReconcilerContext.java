package io.sitemirror.worker.topic;

import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.runtime.ObservableValue;

/** What the steps of a reconciliation cycle share. */
record ReconcilerContext(
        String site,
        ObservableValue<MirrorConfig> config,
        TopicAdmin admin,
        CatalogStore store,
        CycleProblems problems) {}
