package io.sitemirror.worker.topic.reconcile;

import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.topic.CopyLimits;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.admin.TopicAdmin;
import io.sitemirror.worker.topic.catalog.CatalogStore;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.apache.kafka.common.Uuid;

/**
 * What the steps of a reconciliation cycle share.
 *
 * @param copyLimits takes a copy's topic ID and its origin
 * @param mayRetainFormerRecords is false only if the copy has passed all former origin topics, and deleted their records; it blocks
 */
record ReconcilerContext(
        String site,
        ObservableValue<MirrorConfig> config,
        TopicAdmin admin,
        CatalogStore store,
        CycleProblems problems,
        BiFunction<Uuid, OriginTopic, CopyLimits> copyLimits,
        Predicate<RemoteTopic> mayRetainFormerRecords,
        LongSupplier nanoClock) {}
