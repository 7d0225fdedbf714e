package io.sitemirror.worker.feed;

import static io.sitemirror.worker.feed.column.Words.FLAGS;
import static io.sitemirror.worker.feed.column.Words.ONES;
import static io.sitemirror.worker.feed.column.Words.findNonZeroByte;
import static io.sitemirror.worker.feed.column.Words.getWord;
import static io.sitemirror.worker.feed.column.Words.setWord;

/**
 * One thread's buffers for a frame's text and its four parts: the skeleton, decimal digits, hexadecimal digits and other
 * characters. The skeleton is the text with a placeholder for each character that is in one of the other parts.
 *
 * <p>Only origins of release 023d4171 send such frames.
 */
final class SplitFrame {
    static final int SKELETON = 0;
    static final int PART_COUNT = 4;

    /** A placeholder has these bits, like no byte of UTF-8. Its part is 1 plus the number of its other bits that are set. */
    private static final long PLACEHOLDER_BITS = 0xFCFCFCFCFCFCFCFCL;

    /** Words are read and written up to this far beyond the end of a text. */
    private static final int PADDING_SIZE = 2 * Long.BYTES;

    private static final ThreadLocal<SplitFrame> INSTANCE = ThreadLocal.withInitial(SplitFrame::new);

    private final byte[] text = new byte[FeedProtocol.MAX_FRAME_SIZE + PADDING_SIZE];
    private final byte[][] parts = new byte[PART_COUNT][text.length];

    private SplitFrame() {}

    static SplitFrame getForThread() {
        return INSTANCE.get();
    }

    private static long flagPlaceholders(long word) {
        return ((word & ~FLAGS) + ~PLACEHOLDER_BITS + ONES) & word & FLAGS;
    }

    byte[] getText() {
        return text;
    }

    byte[] getPart(int partIndex) {
        return parts[partIndex];
    }

    /** Fills the text from {@code size} bytes of skeleton and the other parts, and returns the sizes that it has read. */
    int[] joinText(int size) {
        System.arraycopy(parts[SKELETON], 0, text, 0, size);
        int[] partSizes = {size, 0, 0, 0};
        byte[] skeleton = parts[SKELETON];
        setWord(skeleton, size, 0);
        for (int index = 0; index < size; ) {
            long placeholders = flagPlaceholders(getWord(skeleton, index));
            if (placeholders == 0) {
                index += Long.BYTES;
                continue;
            }
            index += findNonZeroByte(placeholders);
            long word = getWord(skeleton, index);
            int partIndex = 1 + Long.bitCount(word & 3);
            long fullWord = (word & 0xFF) * ONES;
            byte[] part = parts[partIndex];
            int partSize = partSizes[partIndex];
            for (; word == fullWord; word = getWord(skeleton, index)) {
                setWord(text, index, getWord(part, partSize));
                partSize += Long.BYTES;
                index += Long.BYTES;
            }
            int length = findNonZeroByte(word ^ fullWord);
            setWord(text, index, getWord(part, partSize));
            setWord(text, index + length, getWord(skeleton, index + length));
            partSizes[partIndex] = partSize + length;
            index += length;
        }
        return partSizes;
    }
}
