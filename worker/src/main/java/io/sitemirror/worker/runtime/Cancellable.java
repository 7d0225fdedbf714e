package io.sitemirror.worker.runtime;

/** A timer or a subscription. Cancelling it twice is harmless. */
@FunctionalInterface
public interface Cancellable {
    void cancel();
}
