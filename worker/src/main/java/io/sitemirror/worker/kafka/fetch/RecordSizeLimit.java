package io.sitemirror.worker.kafka.fetch;

import org.apache.kafka.common.errors.RecordTooLargeException;

/**
 * The heap that one decoded record may take. A broker limits only the compressed size, and 2 KB can decode to millions
 * of headers.
 */
public record RecordSizeLimit(long maxSize) {
    /** The limit for any heap: a broker's default {@code socket.request.max.bytes}. */
    public static final int MAX_SIZE = 100 << 20;

    /** The size of a record's objects, without its key, value and headers. */
    public static final int RECORD_OVERHEAD = 200;

    /** The size of a header's objects, without its key and value. */
    public static final int HEADER_OVERHEAD = 80;

    /** Each connection and each append holds several copies of a record in transit. */
    private static final int HEAP_SIZE_PER_RECORD_SIZE = 32;

    /** The limit for the heap of this process. */
    public static final RecordSizeLimit DEFAULT = forHeap(Runtime.getRuntime().maxMemory());

    public static RecordSizeLimit forHeap(long heapSize) {
        return new RecordSizeLimit(Math.min(MAX_SIZE, heapSize / HEAP_SIZE_PER_RECORD_SIZE));
    }

    /** Throws a {@link RecordTooLargeException} if {@code size} is too large for the record at {@code offset}. */
    public void checkSize(long offset, long size) {
        if (size > maxSize) {
            throw new RecordTooLargeException("The record at offset " + offset + " decodes to at least " + size
                    + " bytes, above the limit of " + maxSize + ", which is 1/" + HEAP_SIZE_PER_RECORD_SIZE
                    + " of the heap up to 100 MiB. "
                    + (size > MAX_SIZE
                            ? "Let the origin's consumers pass it and save it, and only then delete the records up to and including that offset."
                            : "Raise -Xmx at all sites."));
        }
    }
}
