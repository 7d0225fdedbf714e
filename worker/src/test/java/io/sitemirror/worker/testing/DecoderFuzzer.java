package io.sitemirror.worker.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Arrays;
import java.util.Random;

/** Feeds a decoder seeded mutations of a valid message. */
public final class DecoderFuzzer {
    private static final int INPUT_COUNT = 10_000;
    private static final long MAX_ALLOCATED_BYTES = 32 << 20;

    /** The code under test, which may refuse its input with an {@link IOException} and with nothing else. */
    @FunctionalInterface
    public interface Decoder {
        void decode(byte[] input) throws IOException;
    }

    private DecoderFuzzer() {}

    /** Fails if {@code decoder} throws an unchecked exception, allocates too much, or accepts or refuses every input. */
    public static void fuzzDecoder(byte[] validMessage, Decoder decoder) {
        Random random = new Random(validMessage.length);
        int refusedCount = 0;
        for (int inputIndex = 0; inputIndex < INPUT_COUNT; inputIndex++) {
            byte[] input = Arrays.copyOf(
                    validMessage,
                    random.nextInt(8) == 0 ? 1 + random.nextInt(validMessage.length + 8) : validMessage.length);
            random.ints(1 + random.nextInt(3), 0, input.length)
                    .forEach(index -> input[index] = (byte) random.nextInt());
            try {
                Allocations.assertAllocatesAtMost(MAX_ALLOCATED_BYTES, () -> decoder.decode(input));
            } catch (IOException expected) {
                refusedCount++;
            }
        }
        assertThat(refusedCount).isStrictlyBetween(0, INPUT_COUNT);
    }
}
