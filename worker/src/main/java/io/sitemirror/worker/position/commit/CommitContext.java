package io.sitemirror.worker.position.commit;

import io.sitemirror.worker.position.ingest.ShardReader;
import io.sitemirror.worker.position.model.Checkpoint;
import io.sitemirror.worker.position.session.ShardSession;
import io.sitemirror.worker.position.state.ShardState;
import io.sitemirror.worker.position.store.ClampedStore;
import java.util.function.Consumer;

/** What the transactions of one shard share. */
public record CommitContext(
        ShardSession session,
        ShardState state,
        TranslationPlanner planner,
        ShardReader reader,
        ClampedStore clampedStore,
        ProducerPool producers,
        TransactionScheduler scheduler,
        Consumer<Checkpoint> onTranslated) {}
