package io.sitemirror.worker.offsetsync.map;

import com.google.protobuf.InvalidProtocolBufferException;
import io.sitemirror.client.OriginHeader;
import io.sitemirror.worker.proto.UnstoredGaps;
import java.util.Arrays;
import java.util.List;
import org.apache.commons.lang3.ArrayUtils;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/**
 * The gaps that a sink writes into the copy itself, in a header of each record, for as long as it can store them in no
 * internal topic. The header directly precedes the origin header, and its value starts with the origin header's value.
 * That distinguishes it from one that an application has forwarded.
 */
public record GapHeader(List<Segment> segments, List<RetentionLoss> losses) {
    public static final String KEY = "sitemirror.gaps";

    /** Returns the gaps of {@code map} from {@code minCopyOffset} on. */
    public static GapHeader of(OffsetMap map, long minCopyOffset) {
        return new GapHeader(
                map.segments().stream()
                        .skip(1)
                        .filter(segment -> segment.copyOffset() >= minCopyOffset)
                        .toList(),
                map.losses().stream()
                        .filter(loss -> loss.copyOffset() >= minCopyOffset)
                        .toList());
    }

    /** Returns how many of a copied record's last {@code headers} its sink has added. */
    public static int countAddedHeaders(Header[] headers) {
        if (headers.length < 2 || !KEY.equals(headers[headers.length - 2].key())) {
            return 1;
        }
        byte[] value = headers[headers.length - 2].value();
        byte[] origin = headers[headers.length - 1].value();
        return value != null
                        && origin != null
                        && value.length >= origin.length
                        && Arrays.equals(value, 0, origin.length, origin, 0, origin.length)
                ? 2
                : 1;
    }

    /** Returns the gaps in the {@code headers} of a copied record, or null if it has none that are valid. */
    public static @Nullable GapHeader find(Header[] headers) {
        if (countAddedHeaders(headers) < 2) {
            return null;
        }
        byte[] value = headers[headers.length - 2].value();
        try {
            UnstoredGaps gaps =
                    UnstoredGaps.parser().parseFrom(value, OriginHeader.SIZE, value.length - OriginHeader.SIZE);
            return new GapHeader(
                    gaps.getSegmentsList().stream().map(Segment::fromProto).toList(),
                    gaps.getLossesList().stream()
                            .map(Segment::fromProto)
                            .map(RetentionLoss::fromSegment)
                            .toList());
        } catch (InvalidProtocolBufferException e) {
            return null;
        }
    }

    /** Returns the header's value for a record whose origin header has {@code originValue}. */
    public static byte[] createValue(byte[] originValue, byte[] encodedGaps) {
        return ArrayUtils.addAll(originValue, encodedGaps);
    }

    public byte[] encodeGaps() {
        UnstoredGaps.Builder gaps = UnstoredGaps.newBuilder();
        segments.forEach(segment -> gaps.addSegments(segment.toProto()));
        losses.forEach(loss -> gaps.addLosses(loss.toSegment().toProto()));
        return gaps.build().toByteArray();
    }

    /** Returns the lowest copy offset of a gap, or the maximum. */
    public long getFirstCopyOffset() {
        return Math.min(
                segments.isEmpty() ? Long.MAX_VALUE : segments.get(0).copyOffset(),
                losses.isEmpty() ? Long.MAX_VALUE : losses.get(0).copyOffset());
    }
}
