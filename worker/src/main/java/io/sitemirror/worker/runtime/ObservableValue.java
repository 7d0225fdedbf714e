package io.sitemirror.worker.runtime;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** Publishes immutable snapshots from one component to others. Thread-safe. */
public final class ObservableValue<T> {
    private final List<Subscription> subscriptions = new CopyOnWriteArrayList<>();
    private volatile T value;

    public ObservableValue(T initialValue) {
        value = initialValue;
    }

    public T get() {
        return value;
    }

    public void set(T newValue) {
        value = newValue;
        subscriptions.forEach(Subscription::scheduleDelivery);
    }

    /** Calls {@code listener} on {@code executor} with the current value, and with the latest value after changes. */
    public Cancellable subscribe(Executor executor, Consumer<T> listener) {
        Subscription subscription = new Subscription(executor, listener);
        subscriptions.add(subscription);
        subscription.scheduleDelivery();
        return () -> subscriptions.remove(subscription);
    }

    private final class Subscription {
        private final AtomicBoolean deliveryPending = new AtomicBoolean();
        private final Executor executor;
        private final Consumer<T> listener;

        Subscription(Executor executor, Consumer<T> listener) {
            this.executor = executor;
            this.listener = listener;
        }

        void scheduleDelivery() {
            if (deliveryPending.compareAndSet(false, true)) {
                executor.execute(() -> {
                    deliveryPending.set(false);
                    if (subscriptions.contains(this)) {
                        listener.accept(value);
                    }
                });
            }
        }
    }
}
