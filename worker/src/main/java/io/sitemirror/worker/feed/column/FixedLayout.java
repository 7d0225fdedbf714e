package io.sitemirror.worker.feed.column;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.net.ProtocolException;

/**
 * The layout of values of one width, such as UUIDs and timestamps. Each character position has a class. Constant
 * characters are stored once, and each other class has a stream with its characters of all values.
 *
 * <p>In a stream of hexadecimal digits, two share a byte. If a value has at least {@value #MIN_ALIGNED_DIGIT_COUNT} of
 * them, it starts at a byte boundary, so that zstd still finds a repeated one. A slow position mostly has the character
 * of the previous value, so its stream has long matches that the other positions would interrupt.
 */
final class FixedLayout {
    // A class other than CONSTANT is VARIABLE plus any of the flags.
    private static final int CONSTANT = 0;
    private static final int VARIABLE = 1;
    private static final int DIGIT_FLAG = 1;
    private static final int SLOW_FLAG = 2;
    private static final int LAST_CLASS = VARIABLE + DIGIT_FLAG + SLOW_FLAG;

    private static final int MIN_ALIGNED_DIGIT_COUNT = 15;

    /** The changes of a position are counted in seven bits. */
    private static final int MAX_SAMPLE_COUNT = 120;

    private static final int MAX_SLOW_CHANGE_PERCENT = 25;

    private final byte[] classes = new byte[ColumnFormat.MAX_FIXED_WIDTH + Long.BYTES];

    // The runs of up to eight consecutive positions of one class.
    private final int[] runStarts = new int[ColumnFormat.MAX_FIXED_WIDTH];
    private final int[] runSizes = new int[ColumnFormat.MAX_FIXED_WIDTH];
    private int runCount;

    private byte[] digits = ByteArrays.EMPTY_ARRAY;

    /** Writes the {@code count} values of {@code width} bytes from {@code tokens[first]} on. */
    void writeValues(byte[] bytes, long[] tokens, int first, int count, int width, Section header, Section output) {
        for (int position = 0; position < width; position += Long.BYTES) {
            Words.setWord(classes, position, classifyPositions(bytes, tokens, first, count, position));
        }
        header.writeVarint(width);
        for (int position = 0; position < width; position++) {
            header.writeVarint(classes[position]);
            if (classes[position] == CONSTANT) {
                header.writeBytes(bytes, Tokens.getStart(tokens[first]) + position, 1);
            }
        }
        for (int positionClass = VARIABLE; positionClass <= LAST_CLASS; positionClass++) {
            int stride = findRuns(positionClass, width);
            int size = count * stride;
            if (size == 0) {
                continue;
            }
            byte[] stream = output.reserveBytes(size);
            gatherRuns(bytes, tokens, first, count, stride, stream, output.size);
            if (hasDigits(positionClass)) {
                packDigits(stream, output.size, size);
                size = (size + 1) / 2;
            }
            output.endStream(output.size + size);
        }
    }

    /** Restores {@code count} values of {@code width} bytes at {@code bytes[start]}, which padding follows. */
    void readValues(byte[] bytes, int start, int count, int width, SectionReader header, SectionReader input)
            throws ProtocolException {
        for (int position = 0; position < width; position++) {
            classes[position] = (byte) header.readVarint("position class", LAST_CLASS);
            bytes[start + position] = classes[position] == CONSTANT ? bytes[header.takeBytes(1)] : 0;
        }
        for (int size = width; size < count * width; size *= 2) {
            System.arraycopy(bytes, start, bytes, start + size, Math.min(size, count * width - size));
        }
        for (int positionClass = VARIABLE; positionClass <= LAST_CLASS; positionClass++) {
            int stride = findRuns(positionClass, width);
            int size = count * stride;
            if (hasDigits(positionClass)) {
                unpackDigits(bytes, input.takeBytes((size + 1) / 2), size);
                scatterRuns(digits, 0, stride, bytes, start, width, count);
            } else {
                scatterRuns(bytes, input.takeBytes(size), stride, bytes, start, width, count);
            }
        }
    }

    private static boolean hasDigits(int positionClass) {
        return ((positionClass - VARIABLE) & DIGIT_FLAG) != 0;
    }

    /** Returns the classes of eight positions. */
    private static long classifyPositions(byte[] bytes, long[] tokens, int first, int count, int position) {
        long firstWord = Words.getWord(bytes, Tokens.getStart(tokens[first]) + position);
        long differences = 0;
        long digitFlags = Words.FLAGS;
        for (int index = first; index < first + count; index++) {
            long word = Words.getWord(bytes, Tokens.getStart(tokens[index]) + position);
            differences |= word ^ firstWord;
            digitFlags &= Words.flagDigits(word);
        }
        int sampleCount = Math.min(count, MAX_SAMPLE_COUNT);
        long changeCounts = 0;
        long previousWord = firstWord;
        for (int index = first; index < first + sampleCount; index++) {
            long word = Words.getWord(bytes, Tokens.getStart(tokens[index]) + position);
            changeCounts += Words.flagNonZeroBytes(word ^ previousWord) >>> 7;
            previousWord = word;
        }
        long slowFlags = Words.flagRange(changeCounts, 0, sampleCount * MAX_SLOW_CHANGE_PERCENT / 100);
        long variableFlags = Words.flagNonZeroBytes(differences);
        return VARIABLE * (variableFlags >>> 7)
                + DIGIT_FLAG * ((variableFlags & digitFlags) >>> 7)
                + SLOW_FLAG * ((variableFlags & slowFlags) >>> 7);
    }

    /** Finds the runs of {@code positionClass}, and returns the characters per value in its stream. */
    private int findRuns(int positionClass, int width) {
        runCount = 0;
        int stride = 0;
        int position = 0;
        while (position < width) {
            int size = 0;
            while (size < Long.BYTES && position + size < width && classes[position + size] == positionClass) {
                size++;
            }
            if (size > 0) {
                runStarts[runCount] = position;
                runSizes[runCount++] = size;
            }
            stride += size;
            position += Math.max(size, 1);
        }
        return hasDigits(positionClass) && stride >= MIN_ALIGNED_DIGIT_COUNT ? stride + stride % 2 : stride;
    }

    /** Each word overwrites the surplus of the previous one. A zero follows each value, for the alignment. */
    private void gatherRuns(
            byte[] bytes, long[] tokens, int first, int count, int stride, byte[] stream, int streamStart) {
        for (int index = 0; index < count; index++) {
            int start = Tokens.getStart(tokens[first + index]);
            int end = streamStart + index * stride;
            for (int run = 0; run < runCount; run++) {
                Words.setWord(stream, end, Words.getWord(bytes, start + runStarts[run]));
                end += runSizes[run];
            }
            stream[end] = 0;
        }
    }

    private void scatterRuns(
            byte[] stream, int streamStart, int stride, byte[] bytes, int start, int width, int count) {
        int runOffset = 0;
        for (int run = 0; run < runCount; run++) {
            long mask = Words.getMask(runSizes[run]);
            int sourceIndex = streamStart + runOffset;
            int targetIndex = start + runStarts[run];
            for (int index = 0; index < count; index++) {
                long word = Words.getWord(stream, sourceIndex) & mask;
                Words.setWord(bytes, targetIndex, Words.getWord(bytes, targetIndex) | word);
                sourceIndex += stride;
                targetIndex += width;
            }
            runOffset += runSizes[run];
        }
    }

    /** Replaces {@code count} digits by half as many bytes. */
    private static void packDigits(byte[] stream, int start, int count) {
        for (int offset = 0; 2 * offset < count; offset += Long.BYTES) {
            long low = Words.packDigits(Words.getWord(stream, start + 2 * offset));
            long high = Words.packDigits(Words.getWord(stream, start + 2 * offset + Long.BYTES));
            Words.setWord(stream, start + offset, low | (high << Integer.SIZE));
        }
    }

    private void unpackDigits(byte[] stream, int start, int count) {
        digits = ByteArrays.grow(digits, count + Words.PADDING, 0);
        for (int offset = 0; 2 * offset < count; offset += Long.BYTES) {
            long word = Words.getWord(stream, start + offset);
            Words.setWord(digits, 2 * offset, Words.unpackDigits(word));
            Words.setWord(digits, 2 * offset + Long.BYTES, Words.unpackDigits(word >>> Integer.SIZE));
        }
    }
}
