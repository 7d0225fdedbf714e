package io.sitemirror.worker.config;

/** A data rate. */
public record BitRate(long bitsPerSecond) {
    public long toBytesPerSecond() {
        return bitsPerSecond / 8;
    }
}
