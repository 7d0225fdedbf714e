package io.sitemirror.worker.config;

/** An unusable configuration file. The message names the file, the line and the cause, and contains no secret. */
public final class InvalidConfigException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public InvalidConfigException(String message) {
        super(message);
    }
}
