package io.sitemirror.worker.kafka.produce;

import org.apache.kafka.common.KafkaException;

/** Receives the outcome of one attempt to append a batch. */
public interface AppendListener {
    /** All in-sync replicas hold the batch at {@code baseOffset}, from this attempt or an earlier one. */
    void onAppended(long baseOffset);

    /** This attempt has not appended the batch and never will. */
    void onRejected(KafkaException error);

    /** This attempt may have appended the batch, or may do so at any later time. */
    void onOutcomeUnknown(KafkaException error);
}
