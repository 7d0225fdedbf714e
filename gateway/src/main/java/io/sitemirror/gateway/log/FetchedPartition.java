package io.sitemirror.gateway.log;

import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.jspecify.annotations.Nullable;

/** One partition of a Fetch response, with local or with virtual offsets. A new instance has no records and no watermarks. */
public final class FetchedPartition {
    public static final ByteBuffer NO_RECORDS = ByteBuffer.allocate(0);

    public short errorCode;
    public long highWatermark = -1;
    public long lastStableOffset = -1;
    public long logStartOffset = -1;
    public @Nullable List<AbortedTransaction> abortedTransactions = List.of();

    /** The batches, from index 0 to the limit. */
    public ByteBuffer records = NO_RECORDS;
}
