package io.sitemirror.worker.feed;

import io.sitemirror.worker.kafka.fetch.RecordSizeLimit;
import java.util.List;

/** Constants that both ends of the data lane agree on. The package comment specifies the format. */
public final class FeedProtocol {
    public static final int VERSION = 1;

    /** The credit that a target has for all its connections together, and thus the largest window. */
    public static final int MAX_WINDOW_BYTES = 80 << 20;

    /** A target reports a stream's released credit once it reaches this size. */
    public static final int STREAM_CREDIT_STEP = 32 << 10;

    /** An origin adds no record to a block with this much credit. */
    public static final int FULL_BLOCK_CREDIT = 768 << 10;

    /** Bounds a decoded payload, and the credit of a block. */
    static final int MAX_PAYLOAD_SIZE = RecordSizeLimit.MAX_SIZE + (4 << 20);

    /** The largest decoded size of a frame: one zstd block. */
    static final int MAX_FRAME_SIZE = 128 << 10;

    /** A payload buffer that has grown beyond this is not reused. */
    static final int MAX_RETAINED_BUFFER_SIZE = 4 << 20;

    /** The largest offset that the offset syncs store. */
    static final long MAX_OFFSET = 1L << 61;

    static final int MAX_WINDOW_LOG = 23;

    static final int ENCODING_RAW = 0;
    static final int ENCODING_ZSTD_START = 1;
    static final int ENCODING_ZSTD_CONTINUE = 2;
    static final int FLAG_COLUMNS = 0x10;
    static final int FLAG_NEW_VARIABLE_STREAM = 0x20;
    static final int FLAG_SPLIT = 0x40;
    static final int FLAG_MORE_FRAMES = 0x80;

    /** The time that each entry of a heartbeat's {@code stalled_stream_ids} stands for. */
    public static final long STALL_INTERVAL_NANOS = 5_000_000_000L;

    // Integers are base-32 digits in ASCII. Bytes outside the alphabet of text records would enlarge zstd's Huffman
    // code.
    static final int DIGIT_BITS = 5;
    static final int DIGIT_CONTINUES = 1 << DIGIT_BITS;
    static final int DIGIT_ZERO = '0';

    /** The stream ID that introduces an event instead of a block. */
    static final long EVENT_TAG = 0;

    /** Ends a block whose last record is the last of the log. */
    static final long TAG_END_OF_LOG = 0;

    static final long TAG_END_OF_BLOCK = 1;
    static final long TAG_LEADER_EPOCH = 2;
    static final long TAG_OFFSET_GAP = 3;

    /** A record's tag is this value, plus twice its key's size code, plus 1 if it has headers. */
    static final long TAG_RECORD = 4;

    /** Credit estimates the target's heap: this size of a block's objects, plus the heap size of each record. */
    static final int BLOCK_OVERHEAD = 160;

    /** Indexed by wire ID, which is Kafka's compression type ID. */
    static final List<String> CODECS = List.of("none", "gzip", "snappy", "lz4", "zstd");

    private FeedProtocol() {}
}
