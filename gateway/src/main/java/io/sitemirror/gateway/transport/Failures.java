package io.sitemirror.gateway.transport;

import java.util.concurrent.CompletionException;

/** Helpers for the failures of futures. */
public final class Failures {
    private Failures() {}

    /** Returns the exception with which a stage failed, without the wrapper that dependent stages add. */
    public static Throwable unwrap(Throwable failure) {
        return failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
    }
}
