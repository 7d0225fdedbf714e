package io.sitemirror.worker.topic.reconcile;

import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.topic.admin.GroupSubscriptions;
import io.sitemirror.worker.topic.admin.TopicAdmin;
import io.sitemirror.worker.topic.catalog.CatalogStore;
import java.util.function.LongSupplier;

/** What the steps of a reconciliation cycle share. */
record ReconcilerContext(
        String site,
        ObservableValue<MirrorConfig> config,
        TopicAdmin admin,
        CatalogStore store,
        CycleProblems problems,
        GroupSubscriptions groupSubscriptions,
        LongSupplier nanoClock) {}
