package io.sitemirror.worker.feed.column;

import java.net.ProtocolException;
import java.util.Arrays;

/**
 * The layout of values of one width, such as UUIDs and timestamps. Constant characters are omitted, and two hexadecimal
 * digits share a byte. Each value starts at a byte boundary, so that zstd still finds a repeated one.
 */
final class FixedLayout {
    private final byte[] classes = new byte[ColumnFormat.MAX_FIXED_WIDTH + Long.BYTES];

    /** Per run of up to eight positions of one class: its first position, its size, and its size when packed. */
    private final int[] runStarts = new int[ColumnFormat.MAX_FIXED_WIDTH];

    private final int[] packedRunSizes = new int[ColumnFormat.MAX_FIXED_WIDTH];
    private final long[] runMasks = new long[ColumnFormat.MAX_FIXED_WIDTH];
    private int runCount;

    /** Writes the {@code count} values of {@code width} bytes from {@code tokens[first]} on. */
    void writeValues(byte[] bytes, long[] tokens, int first, int count, int width, Section header, Section output) {
        classifyPositions(bytes, tokens, first, count, width);
        header.writeVarint(width);
        int templateStart = Tokens.getStart(tokens[first]);
        for (int position = 0; position < width; position++) {
            header.writeVarint(classes[position]);
            if (classes[position] == ColumnFormat.POSITION_CONSTANT) {
                header.writeBytes(bytes, templateStart + position, 1);
            }
        }
        for (int positionClass = ColumnFormat.POSITION_DIGIT;
                positionClass <= ColumnFormat.POSITION_BYTE;
                positionClass++) {
            int packedSize = findRuns(positionClass, width);
            if (packedSize > 0) {
                byte[] packed = output.reserveBytes(count * packedSize);
                packRuns(
                        bytes, tokens, first, count, positionClass == ColumnFormat.POSITION_DIGIT, packed, output.size);
                output.endStream(output.size + count * packedSize);
            }
        }
    }

    /** Restores {@code count} values of {@code width} bytes at {@code bytes[start]}, followed by padding. */
    void readValues(byte[] bytes, int start, int count, int width, SectionReader header, SectionReader input)
            throws ProtocolException {
        for (int position = 0; position < width; position++) {
            classes[position] = (byte) header.readVarint("position class", ColumnFormat.POSITION_BYTE);
            bytes[start + position] =
                    classes[position] == ColumnFormat.POSITION_CONSTANT ? bytes[header.takeBytes(1)] : 0;
        }
        for (int size = width; size < count * width; size *= 2) {
            System.arraycopy(bytes, start, bytes, start + size, Math.min(size, count * width - size));
        }
        for (int positionClass = ColumnFormat.POSITION_DIGIT;
                positionClass <= ColumnFormat.POSITION_BYTE;
                positionClass++) {
            int packedSize = findRuns(positionClass, width);
            int packedStart = input.takeBytes((long) count * packedSize);
            for (int run = 0; run < runCount; run++) {
                unpackRun(
                        bytes,
                        packedStart,
                        packedSize,
                        start + runStarts[run],
                        width,
                        count,
                        runMasks[run],
                        positionClass == ColumnFormat.POSITION_DIGIT);
                packedStart += packedRunSizes[run];
            }
        }
    }

    private static void unpackRun(
            byte[] bytes, int packedStart, int packedSize, int start, int width, int count, long mask, boolean digits) {
        int packedIndex = packedStart;
        for (int index = start; index < start + count * width; index += width) {
            long word = Words.getWord(bytes, packedIndex);
            Words.setWord(
                    bytes, index, Words.getWord(bytes, index) | ((digits ? Words.unpackDigits(word) : word) & mask));
            packedIndex += packedSize;
        }
    }

    private void packRuns(
            byte[] bytes, long[] tokens, int first, int count, boolean digits, byte[] packed, int packedStart) {
        int packedIndex = packedStart;
        for (int index = first; index < first + count; index++) {
            int start = Tokens.getStart(tokens[index]);
            for (int run = 0; run < runCount; run++) {
                long word = Words.getWord(bytes, start + runStarts[run]) & runMasks[run];
                Words.setWord(packed, packedIndex, digits ? Words.packDigits(word) : word);
                packedIndex += packedRunSizes[run];
            }
        }
    }

    private void classifyPositions(byte[] bytes, long[] tokens, int first, int count, int width) {
        for (int position = 0; position < width; position += Long.BYTES) {
            long firstWord = Words.getWord(bytes, Tokens.getStart(tokens[first]) + position);
            long differences = 0;
            long digitFlags = Words.FLAGS;
            for (int index = first; index < first + count; index++) {
                long word = Words.getWord(bytes, Tokens.getStart(tokens[index]) + position);
                differences |= word ^ firstWord;
                digitFlags &= Words.flagRange(word, '0', '9') | Words.flagRange(word, 'a', 'f');
            }
            long variableFlags = Words.flagNonZeroBytes(differences);
            // The sum is 0 for POSITION_CONSTANT, 1 for POSITION_DIGIT and 2 for POSITION_BYTE.
            Words.setWord(classes, position, (variableFlags >>> 7) + ((variableFlags & ~digitFlags) >>> 7));
        }
    }

    /** Finds the runs of {@code positionClass}, and returns their packed size. */
    private int findRuns(int positionClass, int width) {
        runCount = 0;
        int position = 0;
        while (position < width) {
            int size = 0;
            while (size < Long.BYTES && position + size < width && classes[position + size] == positionClass) {
                size++;
            }
            if (size > 0) {
                runStarts[runCount] = position;
                runMasks[runCount] = Words.getMask(size);
                packedRunSizes[runCount++] = positionClass == ColumnFormat.POSITION_DIGIT ? (size + 1) / 2 : size;
            }
            position += Math.max(size, 1);
        }
        return Arrays.stream(packedRunSizes, 0, runCount).sum();
    }
}
