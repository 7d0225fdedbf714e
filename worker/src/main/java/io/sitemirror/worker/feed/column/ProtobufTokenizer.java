package io.sitemirror.worker.feed.column;

import io.sitemirror.worker.feed.column.ColumnGraph.Column;
import io.sitemirror.worker.feed.column.ColumnGraph.Edge;
import io.sitemirror.worker.feed.column.ColumnGraph.Kind;
import io.sitemirror.worker.feed.column.ColumnGraph.Path;
import org.jspecify.annotations.Nullable;

/**
 * Divides Protobuf messages into their fields, with a column per path of tags. The tags are the literals. A
 * length-delimited field counts as a nested message until one of its values is none.
 */
final class ProtobufTokenizer {
    /** Each level is parsed once more, so this bounds the time. */
    private static final int MAX_DEPTH = 6;

    /** Random bytes rarely form a message with only such tags. */
    private static final int MAX_TAG_SIZE = 2;

    /** Confluent's serializer writes a zero byte, a schema ID of four bytes, and a zero byte for the schema's first message. */
    private static final int REGISTRY_PREFIX_SIZE = 6;

    private static final int WIRE_TYPE_MASK = 7;
    private static final int VARINT = 0;
    private static final int FIXED_64 = 1;
    private static final int LENGTH_DELIMITED = 2;
    private static final int FIXED_32 = 5;

    private final ColumnGraph graph;
    private final byte[] bytes;

    // The last value, which is added once the following edge is known.
    private Column column;
    private long token;
    private int literalStart;
    private int remainingTokenCount;

    /** The result of {@link #skipVarint}. */
    private long varint;

    /** The results of {@link #skipField}. */
    private int tag;

    private int valueStart;
    private int contentStart;

    ProtobufTokenizer(ColumnGraph graph) {
        this.graph = graph;
        bytes = graph.bytes;
        column = graph.keys;
    }

    /** Adds the key, and at most {@code maxTokenCount} tokens for the value, which stays undivided unless it is a message. */
    void addValue(long keyToken, int start, int end, int maxTokenCount) {
        column = graph.keys;
        token = keyToken;
        literalStart = start;
        remainingTokenCount = maxTokenCount;
        int messageStart = bytes[start] == 0 ? start + REGISTRY_PREFIX_SIZE : start;
        if (isMessage(messageStart, end)) {
            addFields(graph.keys.path, messageStart, end, 0);
        }
        graph.addRemainder(column, token, literalStart, end);
    }

    /** Returns false if the graph has no room for all fields. */
    private boolean addFields(Path path, int start, int end, int depth) {
        int index = start;
        while (index < end) {
            index = skipField(index, end);
            int fieldTag = tag;
            int fieldStart = valueStart;
            int nestedStart = contentStart;
            Edge edge = --remainingTokenCount > 0 ? findEdge(path, fieldTag, fieldStart - literalStart) : null;
            if (edge == null) {
                return false;
            }
            graph.addToken(column, token, edge);
            column = edge.target;
            column.hasOnlyMessages = column.hasOnlyMessages
                    && (fieldTag & WIRE_TYPE_MASK) == LENGTH_DELIMITED
                    && depth < MAX_DEPTH
                    && (nestedStart == index || isMessage(nestedStart, index));
            literalStart = column.hasOnlyMessages ? nestedStart : index;
            token = Tokens.createToken(fieldStart, literalStart - fieldStart);
            if (literalStart < index && !addFields(column.path, nestedStart, index, depth + 1)) {
                return false;
            }
        }
        return true;
    }

    private @Nullable Edge findEdge(Path parent, int fieldTag, int literalSize) {
        long pathHash = parent.hashChild(fieldTag);
        Edge edge = column.lastEdge;
        if (edge != null
                && edge.target.path.hash() == pathHash
                && edge.target.kind == Kind.FIELD
                && edge.size == literalSize
                && edge.matchesAt(bytes, literalStart)) {
            return edge;
        }
        long hash = graph.hashEdge(column, literalStart, literalSize, Kind.FIELD) ^ pathHash;
        edge = graph.findEdge(column, hash, literalStart, literalSize, Kind.FIELD);
        if (edge == null && graph.canAddEdge(column, literalSize)) {
            edge = graph.addEdge(
                    column, hash, graph.getColumn(Kind.FIELD, parent.getChild(fieldTag)), literalStart, literalSize);
        }
        column.lastEdge = edge;
        return edge;
    }

    private boolean isMessage(int start, int end) {
        int index = start;
        while (index < end) {
            index = skipField(index, end);
        }
        return start < end && index == end;
    }

    /** Returns the end of the field at {@code start}, which is above {@code end} if the field is invalid. */
    private int skipField(int start, int end) {
        valueStart = skipVarint(start);
        tag = (int) varint;
        if (valueStart - start > MAX_TAG_SIZE || tag <= WIRE_TYPE_MASK) {
            return Integer.MAX_VALUE;
        }
        return switch (tag & WIRE_TYPE_MASK) {
            case VARINT -> skipVarint(valueStart);
            case FIXED_64 -> valueStart + Long.BYTES;
            case FIXED_32 -> valueStart + Integer.BYTES;
            case LENGTH_DELIMITED -> {
                contentStart = skipVarint(valueStart);
                yield varint < 0 || varint > end ? Integer.MAX_VALUE : contentStart + (int) varint;
            }
            default -> Integer.MAX_VALUE;
        };
    }

    /** Reads at most ten bytes, which the padding covers. */
    private int skipVarint(int start) {
        int index = start;
        long value = bytes[index] & 0x7F;
        for (int shift = 7; bytes[index++] < 0 && shift < Long.SIZE; shift += 7) {
            value |= (bytes[index] & 0x7FL) << shift;
        }
        varint = value;
        return index;
    }
}
