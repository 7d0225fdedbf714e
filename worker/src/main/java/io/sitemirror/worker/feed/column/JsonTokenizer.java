package io.sitemirror.worker.feed.column;

import io.sitemirror.worker.feed.column.ColumnGraph.Column;
import io.sitemirror.worker.feed.column.ColumnGraph.Edge;
import io.sitemirror.worker.feed.column.ColumnGraph.Kind;
import io.sitemirror.worker.feed.column.ColumnGraph.Path;
import org.jspecify.annotations.Nullable;

/** Divides JSON into its strings and numbers, with a column per key path. Everything else is a literal. */
final class JsonTokenizer {
    /** Confluent's serializer writes a zero byte and a schema ID of four bytes. */
    private static final int REGISTRY_PREFIX_SIZE = 5;

    private final ColumnGraph graph;
    private final byte[] bytes;

    JsonTokenizer(ColumnGraph graph) {
        this.graph = graph;
        bytes = graph.bytes;
    }

    static boolean isJson(byte[] bytes, int start, int end) {
        int index = bytes[start] == 0 ? start + REGISTRY_PREFIX_SIZE : start;
        return index < end && (bytes[index] == '{' || bytes[index] == '[') && bytes[index + 1] >= '\t';
    }

    /** Adds the key, and at most {@code maxTokenCount} tokens for the value from {@code start} to {@code end}. */
    void addValue(long keyToken, int start, int end, int maxTokenCount) {
        Column column = graph.keys;
        long token = keyToken;
        int index = start;
        for (int remainingCount = maxTokenCount; remainingCount > 1; remainingCount--) {
            Edge edge = column.lastEdge;
            if (edge == null || !matchesEdge(edge, index, end)) {
                edge = findEdge(column, index, end);
                if (edge == null) {
                    break;
                }
                column.lastEdge = edge;
            }
            graph.addToken(column, token, edge);
            column = edge.target;
            if (column.kind == Kind.OPAQUE) {
                return;
            }
            int valueStart = index + edge.size;
            index = column.kind == Kind.STRING ? findStringEnd(valueStart, end) : findNumberEnd(valueStart, end);
            token = Tokens.createToken(valueStart, index - valueStart);
        }
        graph.addRemainder(column, token, index, end);
    }

    private boolean matchesEdge(Edge edge, int index, int end) {
        int valueStart = index + edge.size;
        Kind kind = edge.target.kind;
        return (kind == Kind.OPAQUE ? valueStart == end : valueStart < end && kind != Kind.FIELD)
                && edge.matchesAt(bytes, index)
                && (kind != Kind.NUMBER || isNumberCharacter(bytes[valueStart]));
    }

    /** Returns null if the graph has no room for a new edge. */
    private @Nullable Edge findEdge(Column column, int start, int end) {
        if (column.edges.size() <= 4) {
            for (int index = 0; index < column.edges.size(); index++) {
                Edge edge = column.edges.get(index);
                if (edge.size > 0 && matchesEdge(edge, start, end)) {
                    return edge;
                }
            }
        }
        int literalEnd = findLiteralEnd(skipDelimiter(column, start, end), end);
        int size = literalEnd - start;
        Kind kind =
                literalEnd == end ? Kind.OPAQUE : size > 0 && bytes[literalEnd - 1] == '"' ? Kind.STRING : Kind.NUMBER;
        long hash = graph.hashEdge(column, start, size, kind);
        Edge edge = graph.findEdge(column, hash, start, size, kind);
        if (edge != null) {
            return edge;
        }
        if (!graph.canAddEdge(column, size)) {
            return null;
        }
        Column target = kind == Kind.OPAQUE
                ? graph.endOfValue
                : graph.getColumn(kind, followPath(column.path, skipDelimiter(column, start, end), literalEnd));
        return graph.addEdge(column, hash, target, start, size);
    }

    /** Skips the schema ID at the start of a record, or the closing quote of a string. */
    private int skipDelimiter(Column column, int index, int end) {
        if (column.kind == Kind.OPAQUE) {
            return bytes[index] == 0 ? index + REGISTRY_PREFIX_SIZE : index;
        }
        return column.kind == Kind.STRING ? Math.min(index + 1, end) : index;
    }

    /** Returns the start of the next number, or of the content of the next string that is no key. */
    private int findLiteralEnd(int start, int end) {
        int index = start;
        while (index < end && !isNumberCharacter(bytes[index])) {
            if (bytes[index++] == '"') {
                int colonIndex = findStringEnd(index, end) + 1;
                while (colonIndex < end && bytes[colonIndex] == ' ') {
                    colonIndex++;
                }
                if (colonIndex >= end || bytes[colonIndex] != ':') {
                    break;
                }
                index = colonIndex;
            }
        }
        return index;
    }

    /** Returns the path after the literal from {@code start} to {@code end}. */
    private Path followPath(Path startPath, int start, int end) {
        Path path = startPath;
        for (int index = start; index < end; index++) {
            if (bytes[index] == '{') {
                path = path.getChild(0);
            } else if (bytes[index] == '}') {
                path = path.getParent();
            } else if (bytes[index] == '"' && index + 1 < end) {
                int keyEnd = findStringEnd(index + 1, end);
                path = path.getParent().getChild(Words.hashBytes(bytes, index, keyEnd - index));
                index = keyEnd;
            }
        }
        return path;
    }

    /** Returns the index of the first quote that is not escaped, or {@code end}. */
    private int findStringEnd(int start, int end) {
        int index = start;
        while (index < end) {
            long flags = Words.flagFirstZeroByte(Words.getWord(bytes, index) ^ ('"' * Words.ONES));
            if (flags == 0) {
                index += Long.BYTES;
            } else {
                index += Words.findNonZeroByte(flags);
                if (bytes[index - 1] != '\\' || !isEscaped(start, index)) {
                    break;
                }
                index++;
            }
        }
        return Math.min(index, end);
    }

    private boolean isEscaped(int stringStart, int quoteIndex) {
        int index = quoteIndex;
        while (index > stringStart && bytes[index - 1] == '\\') {
            index--;
        }
        return (quoteIndex - index) % 2 == 1;
    }

    private int findNumberEnd(int start, int end) {
        for (int index = start; index < end; index += Long.BYTES) {
            long flags = Words.flagRange(Words.getWord(bytes, index), '-', '9') ^ Words.FLAGS;
            if (flags != 0) {
                return Math.min(index + Words.findNonZeroByte(flags), end);
            }
        }
        return end;
    }

    private static boolean isNumberCharacter(byte character) {
        return character >= '-' && character <= '9';
    }
}
