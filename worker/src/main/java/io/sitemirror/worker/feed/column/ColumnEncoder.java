package io.sitemirror.worker.feed.column;

import io.sitemirror.worker.feed.column.ColumnGraph.Column;
import io.sitemirror.worker.feed.column.ColumnGraph.Edge;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Transposes payloads. An instance reuses its buffers, and keeps nothing else between payloads. */
public final class ColumnEncoder {
    static final int MAX_RECORD_COUNT = 1 << 16;

    /** Prefix, timestamp, key and an undivided value. */
    private static final int MIN_TOKENS_PER_RECORD = 4;

    private static final int MAX_TOKENS_PER_VALUE = 4 << 10;

    /** The Huffman table of a smaller stream would cost more than it saves. */
    private static final int MIN_BLOCK_SIZE = 1024;

    private static final int MIN_FIXED_COUNT = 16;

    // A column gets no dictionary if it has more distinct values, or more among its first values.
    private static final int MAX_DISTINCT_PERCENT = 75;
    private static final int MAX_SAMPLED_DISTINCT_PERCENT = 90;
    private static final int MIN_SAMPLE_COUNT = 128;

    private static final int MAX_PROBE_COUNT = 4;

    /** {@code size} bytes, and the ascending indexes at which a compressor should end a block. Valid until the next payload. */
    @SuppressWarnings("ArrayRecordComponent") // It is the encoder's buffer.
    public record Columns(byte[] bytes, int size, IntList blockEnds) {}

    private final Section header = new Section();
    private final Section codes = new Section();
    private final Section text = new Section();
    private final Section packed = new Section();
    private final List<Section> sections = List.of(header, codes, packed, text);
    private final Section output = new Section();
    private final FixedLayout fixedLayout = new FixedLayout();
    private long[] tokens = LongArrays.EMPTY_ARRAY;
    private long[] sortedTokens = LongArrays.EMPTY_ARRAY;

    /** By hash, the index in {@link #tokens} of a distinct value, plus 1. */
    private int[] dictionarySlots = IntArrays.EMPTY_ARRAY;

    /**
     * Returns the columns of the {@code size} bytes of {@code rows}, or null if they exceed the limits of the format.
     *
     * @param rows followed by {@link Words#PADDING}
     */
    public @Nullable Columns encodeColumns(byte[] rows, int size, RecordIndex records) {
        if (size > ColumnFormat.MAX_SIZE || records.recordCount > MAX_RECORD_COUNT) {
            return null;
        }
        ColumnGraph graph = new ColumnGraph(rows, tokens);
        int decodedSize = addRecords(graph, size, records);
        tokens = graph.tokens;
        sortTokens(graph);
        sections.forEach(Section::clear);
        header.writeVarint(graph.tokenCount);
        header.writeVarint(graph.columns.size());
        int first = 0;
        for (Column column : graph.columns) {
            header.writeVarint(column.valueCount);
            writeValues(rows, first, column.valueCount);
            if (column.index >= ColumnFormat.KEY_COLUMN) {
                writeEdges(rows, column, first);
            }
            first += column.valueCount;
        }
        header.endStream(header.size);
        Columns columns = joinSections(decodedSize);
        return columns.size() > ColumnFormat.MAX_SIZE ? null : columns;
    }

    /** Returns the size of the rows without their value sizes. */
    private static int addRecords(ColumnGraph graph, int size, RecordIndex records) {
        JsonTokenizer json = new JsonTokenizer(graph);
        ProtobufTokenizer protobuf = new ProtobufTokenizer(graph);
        int[] fields = records.fields;
        int decodedSize = size;
        int end = 0;
        for (int index = 0; index < records.recordCount; index++) {
            int row = index * RecordIndex.FIELD_COUNT;
            int timestampStart = fields[row + RecordIndex.TIMESTAMP_START];
            int timestampEnd = fields[row + RecordIndex.TIMESTAMP_END];
            int keyStart = fields[row + RecordIndex.KEY_START];
            int start = fields[row + RecordIndex.VALUE_START];
            int valueSize = fields[row + RecordIndex.VALUE_SIZE];
            int reservedCount = MIN_TOKENS_PER_RECORD * (records.recordCount - index);
            int maxTokenCount =
                    Math.min(MAX_TOKENS_PER_VALUE, ColumnFormat.MAX_VALUE_COUNT - graph.tokenCount - reservedCount);
            graph.reserveTokens(MIN_TOKENS_PER_RECORD + maxTokenCount);
            graph.addToken(graph.prefixes, Tokens.createToken(end, timestampStart - end));
            graph.addToken(graph.timestamps, Tokens.createToken(timestampStart, timestampEnd - timestampStart));
            long key = Tokens.createToken(keyStart, start - keyStart);
            decodedSize -= keyStart - timestampEnd;
            end = start + Math.max(0, valueSize);
            if (valueSize < 0) {
                graph.addNullValue(key);
            } else if (JsonTokenizer.isJson(graph.bytes, start, end)) {
                json.addValue(key, start, end, maxTokenCount);
            } else {
                protobuf.addValue(key, start, end, maxTokenCount);
            }
        }
        graph.reserveTokens(1);
        graph.addToken(graph.prefixes, Tokens.createToken(end, size - end));
        return decodedSize;
    }

    /** Orders the tokens by column, which frees {@link #tokens}. */
    private void sortTokens(ColumnGraph graph) {
        int[] nextIndexes = new int[graph.columns.size()];
        for (int index = 1; index < nextIndexes.length; index++) {
            nextIndexes[index] = nextIndexes[index - 1] + graph.columns.get(index - 1).valueCount;
        }
        sortedTokens = LongArrays.grow(sortedTokens, graph.tokenCount, 0);
        for (int index = 0; index < graph.tokenCount; index++) {
            long token = tokens[index];
            sortedTokens[nextIndexes[Tokens.getLabel(token) >> ColumnFormat.CODE_BITS]++] = token;
        }
    }

    private void writeEdges(byte[] rows, Column column, int first) {
        header.writeVarint(column.edges.size());
        for (Edge edge : column.edges) {
            header.writeVarint(edge.target.index);
            header.writeVarint(edge.size);
            header.writeBytes(rows, edge.start, edge.size);
        }
        if (column.edges.size() > 1) {
            byte[] bytes = codes.reserveBytes(column.valueCount);
            for (int index = 0; index < column.valueCount; index++) {
                bytes[codes.size + index] = (byte) sortedTokens[first + index];
            }
            codes.endStream(codes.size + column.valueCount);
        }
    }

    private void writeValues(byte[] rows, int first, int count) {
        int distinctCount = buildDictionary(rows, first, count);
        header.writeVarint(distinctCount);
        if (distinctCount == count) {
            writeDistinctValues(rows, sortedTokens, first, count);
            return;
        }
        if (distinctCount > 1) {
            codes.endStream(codes.size + count);
        }
        if (distinctCount >= 1 << ColumnFormat.CODE_BITS) {
            codes.endStream(codes.size + count);
        }
        writeDistinctValues(rows, tokens, 0, distinctCount);
    }

    /**
     * Collects the distinct values in {@link #tokens}, and prepares the low and high bytes of each value's code in {@link
     * #codes}. Returns their number, or {@code count} if too few values repeat.
     */
    private int buildDictionary(byte[] rows, int first, int count) {
        int maxDistinctCount =
                Math.min(ColumnFormat.MAX_DICTIONARY_SIZE, (int) ((long) count * MAX_DISTINCT_PERCENT / 100));
        int slotBits = Integer.SIZE - Integer.numberOfLeadingZeros(4 * maxDistinctCount + 16);
        dictionarySlots = IntArrays.grow(dictionarySlots, (1 << slotBits) + MAX_PROBE_COUNT, 0);
        Arrays.fill(dictionarySlots, 0, (1 << slotBits) + MAX_PROBE_COUNT, 0);
        byte[] codeBytes = codes.reserveBytes(2 * count);
        int distinctCount = 0;
        for (int index = 0; index < count; index++) {
            long token = sortedTokens[first + index];
            int code = findOrAddValue(rows, token, slotBits, distinctCount + 1);
            if (code == 0) {
                tokens[distinctCount++] = token;
                if (distinctCount > maxDistinctCount
                        || (distinctCount >= MIN_SAMPLE_COUNT
                                && 100 * distinctCount > MAX_SAMPLED_DISTINCT_PERCENT * index)) {
                    return count;
                }
            }
            codeBytes[codes.size + index] = (byte) code;
            codeBytes[codes.size + count + index] = (byte) (code >> ColumnFormat.CODE_BITS);
        }
        return distinctCount;
    }

    /** Returns the code of an equal value, or 0. A value whose slots are all taken counts as new each time. */
    private int findOrAddValue(byte[] rows, long token, int slotBits, int newCode) {
        int start = Tokens.getStart(token);
        int size = Tokens.getSize(token);
        int firstSlot = (int) (Words.hashBytes(rows, start, size) >>> (Long.SIZE - slotBits));
        for (int slot = firstSlot; slot < firstSlot + MAX_PROBE_COUNT; slot++) {
            int code = dictionarySlots[slot];
            if (code == 0) {
                dictionarySlots[slot] = newCode;
                return 0;
            }
            long other = tokens[code - 1];
            if (Tokens.getSize(other) == size && Words.haveEqualBytes(rows, start, Tokens.getStart(other), size)) {
                return code;
            }
        }
        return 0;
    }

    private void writeDistinctValues(byte[] rows, long[] values, int first, int count) {
        int width = count == 0 ? 0 : Tokens.getSize(values[first]);
        int totalSize = 0;
        int differentBits = 0;
        for (int index = first; index < first + count; index++) {
            totalSize += Tokens.getSize(values[index]);
            differentBits |= Tokens.getSize(values[index]) ^ width;
        }
        if (differentBits == 0 && count >= MIN_FIXED_COUNT && width > 0 && width <= ColumnFormat.MAX_FIXED_WIDTH) {
            header.writeVarint(ColumnFormat.LAYOUT_FIXED);
            fixedLayout.writeValues(rows, values, first, count, width, header, packed);
        } else if (writeTerminatedValues(rows, values, first, count, totalSize)) {
            header.writeVarint(ColumnFormat.LAYOUT_TERMINATED);
        } else {
            header.writeVarint(ColumnFormat.LAYOUT_SIZED);
            for (int index = first; index < first + count; index++) {
                codes.writeVarint(Tokens.getSize(values[index]));
                text.writeBytes(rows, Tokens.getStart(values[index]), Tokens.getSize(values[index]));
            }
            codes.endStream(codes.size);
            text.endStream(text.size);
        }
    }

    /** Writes nothing and returns false if a value contains the terminator. */
    private boolean writeTerminatedValues(byte[] rows, long[] values, int first, int count, int totalSize) {
        byte[] bytes = text.reserveBytes(totalSize + count);
        int end = text.size;
        for (int index = first; index < first + count; index++) {
            int start = Tokens.getStart(values[index]);
            int size = Tokens.getSize(values[index]);
            long zeroFlags = 0;
            int offset = 0;
            for (; offset <= size - Long.BYTES; offset += Long.BYTES) {
                long word = Words.getWord(rows, start + offset);
                zeroFlags |= Words.flagFirstZeroByte(word);
                Words.setWord(bytes, end + offset, word);
            }
            long mask = Words.getMask(size - offset);
            long lastWord = Words.getWord(rows, start + offset);
            if ((zeroFlags | (Words.flagFirstZeroByte(lastWord) & mask)) != 0) {
                return false;
            }
            Words.setWord(bytes, end + offset, lastWord & mask);
            end += size + 1;
        }
        text.endStream(end);
        return true;
    }

    /** A large stream gets a block of its own, and thus its own Huffman code. Consecutive small ones share one. */
    private Columns joinSections(int decodedSize) {
        output.clear();
        output.writeVarint(decodedSize);
        sections.forEach(section -> output.writeVarint(section.size));
        IntArrayList blockEnds = new IntArrayList();
        int blockStart = 0;
        for (Section section : sections) {
            int streamStart = output.size;
            for (int index = 0; index < section.streamEnds.size(); index++) {
                int streamEnd = output.size + section.streamEnds.getInt(index);
                boolean large = streamEnd - streamStart >= MIN_BLOCK_SIZE;
                if ((large || index == 0) && streamStart - blockStart >= MIN_BLOCK_SIZE / 4) {
                    blockEnds.add(streamStart);
                    blockStart = streamStart;
                }
                if (large) {
                    blockEnds.add(streamEnd);
                    blockStart = streamEnd;
                }
                streamStart = streamEnd;
            }
            output.writeBytes(section.bytes, 0, section.size);
        }
        return new Columns(output.bytes, output.size, blockEnds);
    }
}
