package io.sitemirror.worker.feed.column;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The columns of one payload, and its values in their original order.
 *
 * <p>A record is a path through a graph. A node is a column, such as the values of one JSON key. An edge is the literal
 * between two values, such as {@code ","amount":}. Any division into values and literals decodes to the same bytes, so
 * the tokenizers need not validate their input.
 */
final class ColumnGraph {
    /** Bounds the objects of a payload without a schema. */
    private static final int MAX_EDGE_COUNT = 8 << 10;

    private static final int MAX_LITERAL_SIZE = 4 << 10;

    /** A column needs these for the end of a record, a null value and an undivided remainder. */
    private static final int RESERVED_EDGE_COUNT = 3;

    /** How a tokenizer finds the end of a value. */
    enum Kind {
        OPAQUE(0),
        STRING(1),
        NUMBER(2),
        FIELD(3);

        /** Unlike {@code hashCode()}, it is the same in every run. */
        private final int hash;

        Kind(int hash) {
            this.hash = hash;
        }
    }

    /** The keys or field numbers that lead to a column, as a hash. */
    record Path(@Nullable Path parent, long hash) {
        Path getChild(long name) {
            return new Path(this, hashChild(name));
        }

        long hashChild(long name) {
            return Words.mixHash(hash + 1, name);
        }

        Path getParent() {
            return parent == null ? this : parent;
        }
    }

    static final class Column {
        final List<Edge> edges = new ArrayList<>(2);
        final int index;
        final Kind kind;
        final Path path;
        int valueCount;

        /** Whether all values so far were nested Protobuf messages, of which the column has only the sizes. */
        boolean hasOnlyMessages = true;

        /** The edge that followed the previous value, which the next value probably takes too. */
        @Nullable
        Edge lastEdge;

        private final @Nullable Edge[] emptyEdges = new Edge[RESERVED_EDGE_COUNT];

        private Column(int index, Kind kind, Path path) {
            this.index = index;
            this.kind = kind;
            this.path = path;
        }
    }

    static final class Edge {
        private static final int CACHED_SIZE = 2 * Long.BYTES;

        final Column target;
        final int start;
        final int size;

        private final int label;
        private final long firstWord;
        private final long firstMask;
        private final long secondWord;
        private final long secondMask;

        private Edge(Column source, Column target, byte[] bytes, int start, int size) {
            this.target = target;
            this.start = start;
            this.size = size;
            label = (source.index << ColumnFormat.CODE_BITS) | source.edges.size();
            firstWord = Words.getWord(bytes, start);
            firstMask = Words.getMask(size);
            secondWord = Words.getWord(bytes, start + Long.BYTES);
            secondMask = Words.getMask(size - Long.BYTES);
        }

        /** Returns whether the literal is at {@code index}, where at least {@link #size} bytes remain. */
        boolean matchesAt(byte[] bytes, int index) {
            long difference = ((Words.getWord(bytes, index) ^ firstWord) & firstMask)
                    | ((Words.getWord(bytes, index + Long.BYTES) ^ secondWord) & secondMask);
            return difference == 0
                    && (size <= CACHED_SIZE
                            || Words.haveEqualBytes(
                                    bytes, index + CACHED_SIZE, start + CACHED_SIZE, size - CACHED_SIZE));
        }
    }

    final List<Column> columns = new ArrayList<>();
    final byte[] bytes;

    // The first two columns are also the targets that end a record.
    final Column prefixes = addColumn(Kind.OPAQUE, new Path(null, 0));
    final Column timestamps = addColumn(Kind.OPAQUE, prefixes.path);
    final Column keys = addColumn(Kind.OPAQUE, prefixes.path);
    final Column endOfValue = prefixes;
    final Column nullValue = timestamps;

    /** The tokens. A label has the column's index and the code of the following edge. */
    long[] tokens;

    int tokenCount;

    private final Column remainders = addColumn(Kind.OPAQUE, prefixes.path);
    private final Long2ObjectOpenHashMap<Column> columnsByHash = new Long2ObjectOpenHashMap<>();
    private final Long2ObjectOpenHashMap<Edge> edgesByHash = new Long2ObjectOpenHashMap<>();

    ColumnGraph(byte[] bytes, long[] tokens) {
        this.bytes = bytes;
        this.tokens = tokens;
    }

    /** Makes room for {@code count} further tokens. */
    void reserveTokens(int count) {
        tokens = LongArrays.grow(tokens, tokenCount + count, tokenCount);
    }

    /** Adds a value of a column that has no edges. */
    void addToken(Column column, long token) {
        tokens[tokenCount++] = token | (column.index << ColumnFormat.CODE_BITS);
        column.valueCount++;
    }

    void addToken(Column column, long token, Edge edge) {
        tokens[tokenCount++] = token | edge.label;
        column.valueCount++;
    }

    /** Adds a value, and ends its record with the undivided bytes from {@code start} to {@code end}. */
    void addRemainder(Column column, long token, int start, int end) {
        if (start == end) {
            addToken(column, token, getEmptyEdge(column, endOfValue));
        } else {
            addToken(column, token, getEmptyEdge(column, remainders));
            addToken(remainders, Tokens.createToken(start, end - start), getEmptyEdge(remainders, endOfValue));
        }
    }

    void addNullValue(long keyToken) {
        addToken(keys, keyToken, getEmptyEdge(keys, nullValue));
    }

    /** Returns the key of {@link #findEdge}. */
    long hashEdge(Column source, int start, int size, Kind targetKind) {
        return Words.mixHash(
                Words.hashBytes(bytes, start, size), ((long) source.index << Integer.SIZE) + targetKind.hash);
    }

    /** Returns the edge of {@code source} with this hash, unless the hashes collide. */
    @Nullable
    Edge findEdge(Column source, long hash, int start, int size, Kind targetKind) {
        Edge edge = edgesByHash.get(hash);
        return edge != null
                        && edge.label >> ColumnFormat.CODE_BITS == source.index
                        && edge.target.kind == targetKind
                        && edge.size == size
                        && edge.matchesAt(bytes, start)
                ? edge
                : null;
    }

    /** Returns whether {@link #getColumn} and {@link #addEdge} may each be called once. */
    boolean canAddEdge(Column source, int size) {
        return size <= MAX_LITERAL_SIZE
                && edgesByHash.size() < MAX_EDGE_COUNT
                && columns.size() < ColumnFormat.MAX_COLUMN_COUNT
                && source.edges.size() < ColumnFormat.MAX_EDGES_PER_COLUMN - RESERVED_EDGE_COUNT;
    }

    Column getColumn(Kind kind, Path path) {
        return columnsByHash.computeIfAbsent(Words.mixHash(path.hash(), kind.hash), hash -> addColumn(kind, path));
    }

    Edge addEdge(Column source, long hash, Column target, int start, int size) {
        Edge edge = new Edge(source, target, bytes, start, size);
        source.edges.add(edge);
        edgesByHash.put(hash, edge);
        return edge;
    }

    private Edge getEmptyEdge(Column source, Column target) {
        int slot = Math.min(target.index, RESERVED_EDGE_COUNT - 1);
        Edge edge = source.emptyEdges[slot];
        if (edge == null) {
            edge = new Edge(source, target, bytes, 0, 0);
            source.edges.add(edge);
            source.emptyEdges[slot] = edge;
        }
        return edge;
    }

    private Column addColumn(Kind kind, Path path) {
        Column column = new Column(columns.size(), kind, path);
        columns.add(column);
        return column;
    }
}
