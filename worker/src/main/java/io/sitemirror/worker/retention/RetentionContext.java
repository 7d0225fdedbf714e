package io.sitemirror.worker.retention;

import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.offsetsync.map.CopyId;
import io.sitemirror.worker.offsetsync.map.OffsetMap;
import io.sitemirror.worker.proto.DigestRequest;
import io.sitemirror.worker.proto.DigestResponse;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.topic.TopicCatalog;
import io.sitemirror.worker.topic.admin.TopicAdmin;
import io.sitemirror.worker.topic.catalog.CatalogState;
import io.sitemirror.worker.topic.reconcile.CycleProblems;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * What the steps of a round share.
 *
 * @param offsetMaps returns the stored offset map of a copy
 * @param wallClock returns milliseconds since the epoch
 */
record RetentionContext(
        String site,
        ObservableValue<MirrorConfig> config,
        KafkaClients clients,
        TopicAdmin admin,
        Supplier<TopicCatalog> catalog,
        Supplier<CatalogState> catalogState,
        Function<CopyId, OffsetMap> offsetMaps,
        Sites sites,
        CycleProblems problems,
        LongSupplier wallClock) {
    /** The other sites. */
    interface Sites {
        boolean isReachable(String site);

        /** Blocks. Throws {@link org.apache.kafka.common.KafkaException} unless each range has a result. */
        DigestResponse sendRequest(String site, DigestRequest request);
    }
}
