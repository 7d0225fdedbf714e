package io.sitemirror.worker.feed;

import static io.sitemirror.worker.feed.TextWords.FLAGS;
import static io.sitemirror.worker.feed.TextWords.ONES;
import static io.sitemirror.worker.feed.TextWords.expandFlags;
import static io.sitemirror.worker.feed.TextWords.findNonZeroByte;
import static io.sitemirror.worker.feed.TextWords.flagNonZeroBytes;
import static io.sitemirror.worker.feed.TextWords.flagRange;
import static io.sitemirror.worker.feed.TextWords.getWord;
import static io.sitemirror.worker.feed.TextWords.setWord;

import java.util.Arrays;

/**
 * Learns which characters of a text vary, and writes the skeleton of a {@link SplitFrame}.
 *
 * <p>A field ends with a comma, an opening brace or a line feed. Its shape is its text without the values of digits,
 * capital letters and {@code a} to {@code f}. Fields of one shape share a template: the first such field, and for each
 * character whether it has varied and the widest class that it has had.
 *
 * <p>A field usually fits the template that followed its predecessor's the last time, which avoids computing its shape.
 *
 * <p>Invariant: a placeholder's class includes its character, whatever the templates hold. They affect only the
 * compressed size, so the decoder has none and a hash collision is harmless.
 */
final class FieldTemplates {
    private static final int SLOT_BITS = 12;
    private static final int MAX_FIELD_SIZE = 256;
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    /** Templates only widen, so they are discarded after this many bytes of text. */
    private static final long LIFETIME_BYTES = 32 << 20;

    private static final int NO_TEMPLATE = 0;
    private static final int SUCCESSOR_OFFSET = 1;
    private static final int HEADER_WORD_COUNT = 2;

    private final long[] slotHashes = new long[1 << SLOT_BITS];
    private final int[] slotStarts = new int[1 << SLOT_BITS];
    /**
     * Each template is its size, the index of its successor, and pairs of a word of text and a word of classes. A class is a placeholder's low bits,
     * flagged if it has varied. The template at {@link #NO_TEMPLATE} is empty.
     */
    private final long[] templateWords = new long[16 << 10];

    private final long[] fieldClasses = new long[MAX_FIELD_SIZE / Long.BYTES];
    private int templateWordCount = HEADER_WORD_COUNT;
    private int previousTemplate = NO_TEMPLATE;
    private long textBytes;

    void writeSkeleton(byte[] text, int size, byte[] skeleton) {
        textBytes += size;
        if (textBytes > LIFETIME_BYTES) {
            clear();
        }
        for (int start = 0; start < size; ) {
            int template = (int) templateWords[previousTemplate + SUCCESSOR_OFFSET];
            int end = start + (int) templateWords[template];
            if (template != NO_TEMPLATE && end <= size && tryTemplate(template, text, start, end, skeleton)) {
                previousTemplate = template;
                start = end;
            } else {
                start = writeField(text, start, Math.min(size, start + MAX_FIELD_SIZE), skeleton);
            }
        }
    }

    /** Writes the skeleton of a field, or returns false if {@code template} would have to change for it. */
    private boolean tryTemplate(int template, byte[] text, int start, int end, byte[] skeleton) {
        int wordIndex = template + HEADER_WORD_COUNT;
        int index = start;
        long mismatches;
        do {
            long word = getWord(text, index);
            long classes = templateWords[wordIndex + 1];
            mismatches = word ^ templateWords[wordIndex];
            if ((classes & FLAGS) != 0) {
                long variables = expandFlags(classes & FLAGS);
                mismatches = (mismatches & ~variables) | (classifyCharacters(word) & ~classes & variables);
                word = insertPlaceholders(word, classes);
            }
            setWord(skeleton, index, word);
            wordIndex += 2;
            index += Long.BYTES;
        } while (mismatches == 0 && index < end);
        return index - Long.BYTES + findNonZeroByte(mismatches) >= end;
    }

    private static long classifyCharacters(long word) {
        long digits = flagRange(word, '0', '9');
        return (digits ^ FLAGS) >>> 7 | ((digits | flagRange(word, 'a', 'f')) ^ FLAGS) >>> 6;
    }

    private static long insertPlaceholders(long word, long classes) {
        return word ^ ((word ^ (classes | SplitFrame.PLACEHOLDER_BITS)) & expandFlags(classes & FLAGS));
    }

    /** Writes the skeleton of the field at {@code start} and returns its end, which is at most 7 beyond {@code maxEnd}. */
    private int writeField(byte[] text, int start, int maxEnd, byte[] skeleton) {
        long hash = 0;
        long delimiters;
        int end = start;
        do {
            long word = getWord(text, end);
            long classes = classifyCharacters(word);
            fieldClasses[(end - start) >>> 3] = classes | SplitFrame.flagPlaceholders(word);
            long hexDigits = ~(classes << 6) & FLAGS;
            long shape = word | expandFlags(hexDigits | flagRange(word, 'A', 'Z'));
            delimiters = flagDelimiters(word);
            hash = (Long.rotateLeft(hash, 29) + (shape & (delimiters ^ (delimiters - 1)))) * HASH_MULTIPLIER;
            end += Long.BYTES;
        } while (delimiters == 0 && end < maxEnd);
        if (delimiters != 0) {
            end += findNonZeroByte(delimiters) + 1 - Long.BYTES;
        }

        int template = findTemplate(hash, text, start, end);
        templateWords[previousTemplate + SUCCESSOR_OFFSET] = template;
        previousTemplate = template;
        int wordIndex = template + HEADER_WORD_COUNT;
        // The next field overwrites what the last word writes beyond the end.
        for (int index = start; index < end; index += Long.BYTES) {
            long word = getWord(text, index);
            long classes = templateWords[wordIndex + 1]
                    | fieldClasses[(index - start) >>> 3]
                    | flagNonZeroBytes(word ^ templateWords[wordIndex]);
            templateWords[wordIndex + 1] = classes;
            setWord(skeleton, index, insertPlaceholders(word, classes));
            wordIndex += 2;
        }
        return end;
    }

    /** Flags the first delimiter. Later flags are undefined. */
    private static long flagDelimiters(long word) {
        return (((word ^ (',' * ONES)) - ONES) | ((word ^ ('{' * ONES)) - ONES) | ((word ^ ('\n' * ONES)) - ONES))
                & ~word
                & FLAGS;
    }

    /** Returns the first word index of the template of a shape. The field becomes the template if there is none. */
    private int findTemplate(long hash, byte[] text, int start, int end) {
        int slot = (int) (hash >>> (Long.SIZE - SLOT_BITS));
        if (slotHashes[slot] != hash || templateWords[slotStarts[slot]] != end - start) {
            slotStarts[slot] = addTemplate(text, start, end);
            slotHashes[slot] = hash;
        }
        return slotStarts[slot];
    }

    private int addTemplate(byte[] text, int start, int end) {
        if (templateWordCount + HEADER_WORD_COUNT + 2 * fieldClasses.length > templateWords.length) {
            clear();
        }
        int firstIndex = templateWordCount;
        templateWords[templateWordCount++] = (long) end - start;
        templateWords[templateWordCount++] = NO_TEMPLATE;
        for (int index = start; index < end; index += Long.BYTES) {
            templateWords[templateWordCount++] = getWord(text, index);
            templateWords[templateWordCount++] = 0;
        }
        return firstIndex;
    }

    private void clear() {
        templateWordCount = HEADER_WORD_COUNT;
        previousTemplate = NO_TEMPLATE;
        templateWords[NO_TEMPLATE + SUCCESSOR_OFFSET] = NO_TEMPLATE;
        textBytes = 0;
        Arrays.fill(slotStarts, NO_TEMPLATE);
    }
}
