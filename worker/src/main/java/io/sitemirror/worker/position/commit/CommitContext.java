package io.sitemirror.worker.position.commit;

import io.sitemirror.worker.position.ingest.ShardReader;
import io.sitemirror.worker.position.session.ShardSession;
import io.sitemirror.worker.position.store.ClampedStore;
import java.util.function.Consumer;

/** What the transactions of one shard share. {@code onTranslated} receives the source site of each committed write. */
public record CommitContext(
        ShardSession session,
        WritePlanner planner,
        ShardReader reader,
        ClampedStore clampedStore,
        ProducerPool producers,
        TransactionScheduler scheduler,
        Consumer<String> onTranslated) {}
