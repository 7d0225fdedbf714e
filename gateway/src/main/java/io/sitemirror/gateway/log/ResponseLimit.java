package io.sitemirror.gateway.log;

/** Bounds the records of one Fetch response. As at a broker, the first batch may exceed the bound, so that no consumer stalls. */
public final class ResponseLimit {
    private final int maxBytes;
    private long usedBytes;

    public ResponseLimit(int maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** Counts a batch of {@code batchBytes}, unless it does not fit. */
    boolean tryAdd(int batchBytes) {
        boolean fits = usedBytes == 0 || usedBytes + batchBytes <= maxBytes;
        usedBytes += fits ? batchBytes : 0;
        return fits;
    }
}
