package io.sitemirror.worker.source;

import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.kafka.fetch.LogReader;
import io.sitemirror.worker.offsetsync.OriginHistories;
import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.runtime.Scheduler;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.topic.TopicCatalog;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;

/**
 * The dependencies of a {@link SourceServer}.
 *
 * @param compressionExecutor compresses backlogs, so that they use several cores and do not delay live records
 * @param reader confined to {@code scheduler}
 * @param positionsBehind whether backlogs must yield to this worker's positions
 */
public record SourceContext(
        String site,
        Scheduler scheduler,
        Executor compressionExecutor,
        LogReader reader,
        SettingsVerifier settingsVerifier,
        CopyStates copies,
        ObservableValue<MirrorConfig> config,
        ObservableValue<TopicCatalog> catalog,
        OriginHistories histories,
        ProblemRegistry problems,
        BooleanSupplier positionsBehind) {}
