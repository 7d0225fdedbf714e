package io.sitemirror.worker.feed.column;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntIterators;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.net.ProtocolException;
import java.util.Arrays;

/**
 * Restores the rows of payloads. Time and memory are linear in the declared size and value count, which are bounded. An
 * instance reuses its buffers, and no byte of one payload reaches another.
 */
public final class ColumnDecoder {
    private final FixedLayout fixedLayout = new FixedLayout();

    /** Per edge, the token of its literal, whose label is its target. */
    private final LongArrayList edges = new LongArrayList();

    /** The columns, followed by the values of fixed layouts. All tokens refer to this array. */
    private byte[] input = ByteArrays.EMPTY_ARRAY;

    private int inputSize;
    private int remainingFixedSize;

    /** The values by column. A label is the index of the following edge. */
    private long[] tokens = LongArrays.EMPTY_ARRAY;

    private long[] dictionary = LongArrays.EMPTY_ARRAY;
    private byte[] rows = ByteArrays.EMPTY_ARRAY;
    private int[] valueSizes = IntArrays.EMPTY_ARRAY;

    private record Sections(SectionReader header, SectionReader codes, SectionReader packed, SectionReader text) {}

    /** Decodes the first {@code size} bytes of {@code columns}. The result is valid until the next call. */
    public Rows decodeColumns(byte[] columns, int size) throws ProtocolException {
        if (size > ColumnFormat.MAX_SIZE) {
            throw new ProtocolException(
                    "The columns have " + size + " bytes, expected at most " + ColumnFormat.MAX_SIZE);
        }
        SectionReader prefix = new SectionReader(columns, 0, size);
        int decodedSize = prefix.readVarint("decoded size", ColumnFormat.MAX_SIZE);
        input = ByteArrays.grow(input, size + decodedSize + Words.PADDING, 0);
        System.arraycopy(columns, 0, input, 0, size);
        inputSize = size;
        remainingFixedSize = decodedSize;
        Sections sections = readSections(new SectionReader(input, prefix.takeBytes(0), size));
        int valueCount = sections.header().readVarint("value count", ColumnFormat.MAX_VALUE_COUNT);
        tokens = LongArrays.grow(tokens, valueCount, 0);
        int[] columnStarts = new int[sections.header().readVarint("column count", ColumnFormat.MAX_COLUMN_COUNT) + 1];
        edges.clear();
        for (int column = 0; column < columnStarts.length - 1; column++) {
            int first = columnStarts[column];
            int count = sections.header().readVarint("value count of a column", valueCount - first);
            columnStarts[column + 1] = first + count;
            readValues(sections, first, count);
            if (column >= ColumnFormat.KEY_COLUMN) {
                readEdges(sections, first, count, columnStarts.length - 1);
            }
        }
        sections.header().checkEnd();
        sections.codes().checkEnd();
        sections.packed().checkEnd();
        sections.text().checkEnd();
        return joinRows(columnStarts, decodedSize);
    }

    private static Sections readSections(SectionReader body) throws ProtocolException {
        int headerSize = body.readVarint("section size", ColumnFormat.MAX_SIZE);
        int codesSize = body.readVarint("section size", ColumnFormat.MAX_SIZE);
        int packedSize = body.readVarint("section size", ColumnFormat.MAX_SIZE);
        int textSize = body.readVarint("section size", ColumnFormat.MAX_SIZE);
        Sections sections = new Sections(
                body.takeSection(headerSize),
                body.takeSection(codesSize),
                body.takeSection(packedSize),
                body.takeSection(textSize));
        body.checkEnd();
        return sections;
    }

    private void readValues(Sections sections, int first, int count) throws ProtocolException {
        int distinctCount = sections.header().readVarint("count of distinct values", count);
        if (distinctCount == count) {
            readDistinctValues(sections, tokens, first, count);
            return;
        }
        int codeCount = distinctCount == 1 ? 0 : count;
        int lowStart = sections.codes().takeBytes(codeCount);
        boolean wide = distinctCount >= 1 << ColumnFormat.CODE_BITS;
        int highStart = wide ? sections.codes().takeBytes(count) : lowStart;
        int highMask = wide ? 0xFF : 0;
        dictionary = LongArrays.grow(dictionary, distinctCount + 1, 0);
        readDistinctValues(sections, dictionary, 1, distinctCount);
        if (distinctCount == 1) {
            Arrays.fill(tokens, first, first + count, dictionary[1]);
        }
        int lastNewCode = 0;
        for (int index = 0; index < codeCount; index++) {
            int code = (input[lowStart + index] & 0xFF)
                    | ((input[highStart + index] & highMask) << ColumnFormat.CODE_BITS);
            if (code == 0) {
                code = ++lastNewCode;
            }
            tokens[first + index] = dictionary[checkCode(code, distinctCount + 1)];
        }
    }

    private void readDistinctValues(Sections sections, long[] values, int first, int count) throws ProtocolException {
        int layout = sections.header().readVarint("layout", ColumnFormat.LAYOUT_FIXED);
        if (layout == ColumnFormat.LAYOUT_FIXED) {
            int width = sections.header()
                    .readVarint(
                            "width",
                            count == 0 ? 0 : Math.min(ColumnFormat.MAX_FIXED_WIDTH, remainingFixedSize / count));
            fixedLayout.readValues(input, inputSize, count, width, sections.header(), sections.packed());
            for (int index = 0; index < count; index++) {
                values[first + index] = Tokens.createToken(inputSize + index * width, width);
            }
            inputSize += count * width;
            remainingFixedSize -= count * width;
        } else if (layout == ColumnFormat.LAYOUT_TERMINATED) {
            for (int index = first; index < first + count; index++) {
                values[index] = sections.text().takeTerminatedValue();
            }
        } else {
            for (int index = first; index < first + count; index++) {
                int size = sections.codes().readVarint("value size", ColumnFormat.MAX_SIZE);
                values[index] = Tokens.createToken(sections.text().takeBytes(size), size);
            }
        }
    }

    private void readEdges(Sections sections, int first, int count, int columnCount) throws ProtocolException {
        int firstEdge = edges.size();
        int edgeCount = sections.header().readVarint("edge count", ColumnFormat.MAX_EDGES_PER_COLUMN);
        for (int index = 0; index < edgeCount; index++) {
            int target = sections.header().readVarint("edge target", columnCount - 1);
            int size = sections.header().readVarint("literal size", ColumnFormat.MAX_SIZE);
            edges.add(Tokens.createToken(sections.header().takeBytes(size), size) | target);
        }
        if (edgeCount == 1) {
            for (int index = first; index < first + count; index++) {
                tokens[index] |= firstEdge;
            }
        } else {
            int start = sections.codes().takeBytes(count);
            for (int index = 0; index < count; index++) {
                tokens[first + index] |= firstEdge + checkCode(input[start + index] & 0xFF, edgeCount);
            }
        }
    }

    private static int checkCode(int code, int codeCount) throws ProtocolException {
        if (code >= codeCount) {
            throw new ProtocolException("A column has the code " + code + ", expected less than " + codeCount);
        }
        return code;
    }

    private Rows joinRows(int[] columnStarts, int decodedSize) throws ProtocolException {
        int recordCount = columnStarts.length <= ColumnFormat.KEY_COLUMN + 1 ? -1 : columnStarts[1] - 1;
        if (recordCount < 0 || columnStarts[2] - columnStarts[1] != recordCount) {
            throw new ProtocolException("The columns lack the prefix or the timestamp of a record");
        }
        rows = ByteArrays.grow(rows, decodedSize + Words.PADDING, 0);
        valueSizes = IntArrays.grow(valueSizes, recordCount, 0);
        int[] nextIndexes = columnStarts.clone();
        int end = 0;
        for (int record = 0; record < recordCount; record++) {
            end = copyToken(tokens[record], end, decodedSize);
            end = copyToken(tokens[columnStarts[ColumnFormat.TIMESTAMP_COLUMN] + record], end, decodedSize);
            end = joinRecord(record, columnStarts, nextIndexes, end, decodedSize);
        }
        end = copyToken(tokens[recordCount], end, decodedSize);
        if (end != decodedSize) {
            throw new ProtocolException("The columns decode to " + end + " bytes, expected " + decodedSize);
        }
        return new Rows(rows, decodedSize, IntIterators.wrap(valueSizes, 0, recordCount));
    }

    /** Writes a key and a value at {@code start}, and returns their end. Each step consumes a token, so a cycle of edges ends. */
    private int joinRecord(int record, int[] columnStarts, int[] nextIndexes, int start, int decodedSize)
            throws ProtocolException {
        long[] edgeTokens = edges.elements();
        int end = start;
        int valueStart = -1;
        int column = ColumnFormat.KEY_COLUMN;
        while (column >= ColumnFormat.KEY_COLUMN) {
            int index = nextIndexes[column]++;
            if (index >= columnStarts[column + 1]) {
                throw new ProtocolException("Column " + column + " has too few values");
            }
            long token = tokens[index];
            long edge = edgeTokens[Tokens.getLabel(token)];
            end = copyToken(token, end, decodedSize);
            valueStart = valueStart < 0 ? end : valueStart;
            end = copyToken(edge, end, decodedSize);
            column = Tokens.getLabel(edge);
        }
        valueSizes[record] = column == ColumnFormat.NULL_VALUE ? -1 : end - valueStart;
        return end;
    }

    private int copyToken(long token, int start, int decodedSize) throws ProtocolException {
        int size = Tokens.getSize(token);
        if (size > decodedSize - start) {
            throw new ProtocolException("The columns exceed their decoded size " + decodedSize);
        }
        System.arraycopy(input, Tokens.getStart(token), rows, start, size);
        return start + size;
    }
}
