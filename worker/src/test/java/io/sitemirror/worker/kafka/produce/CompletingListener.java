package io.sitemirror.worker.kafka.produce;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.kafka.common.KafkaException;

/** Completes {@code result} with the base offset or the rejection. An unknown outcome goes to its own handler. */
record CompletingListener(CompletableFuture<Object> result, Consumer<KafkaException> unknownOutcomeHandler)
        implements AppendListener {
    @Override
    public void onAppended(long baseOffset) {
        result.complete(baseOffset);
    }

    @Override
    public void onRejected(KafkaException error) {
        result.complete(error);
    }

    @Override
    public void onOutcomeUnknown(KafkaException error) {
        unknownOutcomeHandler.accept(error);
    }
}
