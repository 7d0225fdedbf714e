package io.sitemirror.worker.feed.column;

import java.net.ProtocolException;

/** Reads a {@link Section}, and refuses to pass its end. */
final class SectionReader {
    private final byte[] bytes;
    private final int end;
    private int index;

    SectionReader(byte[] bytes, int start, int end) {
        this.bytes = bytes;
        this.end = end;
        index = start;
    }

    /** Returns the index of the next {@code count} bytes, and skips them. */
    int takeBytes(long count) throws ProtocolException {
        if (count > end - index) {
            throw new ProtocolException(
                    "A column needs " + count + " bytes, but its section has only " + (end - index));
        }
        index += (int) count;
        return index - (int) count;
    }

    /** Returns a reader of the next {@code size} bytes, and skips them. */
    SectionReader takeSection(int size) throws ProtocolException {
        int start = takeBytes(size);
        return new SectionReader(bytes, start, start + size);
    }

    /** Returns the token of the bytes before the next zero byte, and skips both. */
    long takeTerminatedValue() throws ProtocolException {
        int wordIndex = index;
        long flags = Words.flagFirstZeroByte(Words.getWord(bytes, wordIndex));
        while (flags == 0 && wordIndex < end) {
            wordIndex += Long.BYTES;
            flags = Words.flagFirstZeroByte(Words.getWord(bytes, wordIndex));
        }
        int size = wordIndex + Words.findNonZeroByte(flags) - index;
        return Tokens.createToken(takeBytes(size + 1L), size);
    }

    int readVarint(String name, int maximum) throws ProtocolException {
        long value = 0;
        int shift = 0;
        byte digit;
        do {
            digit = bytes[takeBytes(1)];
            value |= (digit & 0x7FL) << shift;
            shift += 7;
        } while (digit < 0 && shift < Integer.SIZE);
        if (digit < 0 || value > maximum) {
            throw new ProtocolException("The " + name + " is " + value + ", expected at most " + maximum);
        }
        return (int) value;
    }

    void checkEnd() throws ProtocolException {
        if (index != end) {
            throw new ProtocolException("A section of columns has " + (end - index) + " surplus bytes");
        }
    }
}
