package io.sitemirror.worker.kafka;

import io.sitemirror.worker.runtime.Cancellable;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Forwards to an {@link Admin} that is replaced after a backward clock step or a renewal of the credentials. */
final class RenewedAdmin implements InvocationHandler {
    private final Supplier<Admin> factory;
    private final Cancellable watch;
    private Admin delegate;
    private boolean closed;

    private RenewedAdmin(Supplier<Admin> factory, ReplacementWatcher watcher) {
        this.factory = factory;
        delegate = factory.get();
        watch = watcher.watchReplacements(this::replaceDelegate);
    }

    /** Reports when a stock client must be replaced, with the time that its pending calls get to complete. */
    @FunctionalInterface
    interface ReplacementWatcher {
        Cancellable watchReplacements(Consumer<Duration> replaceClient);
    }

    static Admin createAdmin(Supplier<Admin> factory, ReplacementWatcher watcher) {
        return (Admin) Proxy.newProxyInstance(
                Admin.class.getClassLoader(), new Class<?>[] {Admin.class}, new RenewedAdmin(factory, watcher));
    }

    @Override
    public @Nullable Object invoke(Object proxy, Method method, Object @Nullable [] arguments) throws Throwable {
        synchronized (this) {
            if (!method.getName().equals("close")) {
                return invokeDelegate(method, arguments);
            }
            closed = true;
        }
        watch.cancel();
        // Closing joins the client's thread, whose callbacks may wait for the lock.
        return invokeDelegate(method, arguments);
    }

    private @Nullable Object invokeDelegate(Method method, Object @Nullable [] arguments) throws Throwable {
        try {
            return method.invoke(delegate, arguments);
        } catch (InvocationTargetException e) {
            throw e.getTargetException();
        }
    }

    private void replaceDelegate(Duration closeTimeout) {
        Admin previous;
        synchronized (this) {
            if (closed) {
                return;
            }
            previous = delegate;
            try {
                delegate = factory.get();
            } catch (KafkaException e) {
                LoggerFactory.getLogger(RenewedAdmin.class).warn("Cannot replace the admin client: {}", e.toString());
                return;
            }
        }

        previous.close(closeTimeout);
    }
}
