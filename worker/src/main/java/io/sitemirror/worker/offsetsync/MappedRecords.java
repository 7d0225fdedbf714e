package io.sitemirror.worker.offsetsync;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.client.OriginPosition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a copy's offset syncs show about which of its records were copied. */
public interface MappedRecords {
    /** Returns the copy offset below which a sink has read or appended every entry. */
    long getCopyEndOffset();

    /** Returns the position after the last copied record, or null if the copy has none since its last divergence or recreation. */
    @Nullable
    OriginPosition getPositionAfterLastRecord();

    /** Returns true if {@code producerId} is known to have written copied records. */
    boolean hasSinkProducer(long producerId);

    /** Returns whether a range has any copy offset from {@code startOffset} up to {@code endOffset}. */
    boolean mapsOffset(long startOffset, long endOffset);

    /** Returns the offsets of the nearest mapped records before and after the unmapped {@code copyOffset}. */
    List<Long> getAdjacentRecordOffsets(long copyOffset);

    /** Returns false if the record at {@code copyOffset} is known not to be the copy that {@code header} names. */
    boolean mayContainRecord(long copyOffset, OriginHeader header);
}
