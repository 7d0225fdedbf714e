package io.sitemirror.worker.feed.column;

import static io.sitemirror.worker.testing.Allocations.assertAllocatesAtMost;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sitemirror.worker.feed.column.ColumnEncoder.Columns;
import io.sitemirror.worker.testing.Allocations;
import it.unimi.dsi.fastutil.ints.IntIterators;
import java.io.ByteArrayOutputStream;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** Any values survive a round trip, and the decoder refuses any other input only with a {@link ProtocolException}. */
public class ColumnsFuzzTest {
    // They are shared, so that each payload finds the buffers of another one.
    private static final ColumnEncoder ENCODER = new ColumnEncoder();
    private static final ColumnDecoder DECODER = new ColumnDecoder();

    public static void fuzzerTestOneInput(byte[] input) throws ProtocolException {
        decodeIfValid(DECODER, input);
        assertRoundTrip(List.of(new String(input, ISO_8859_1).split("\n", 1000)));
    }

    @Property(tries = 300)
    void restoresAnyValues(@ForAll long seed) throws ProtocolException {
        assertRoundTrip(createValues(new Random(seed), 11));
    }

    @Property(tries = 100)
    void refusesMutatedColumnsOrDecodesThemWithoutOtherPayloads(@ForAll long seed) {
        Random random = new Random(seed);
        Columns columns = encodeValues(createValues(random, 7), new ByteArrayOutputStream());
        for (int mutationCount = 0; mutationCount < 300; mutationCount++) {
            byte[] mutated = Arrays.copyOf(columns.bytes(), columns.size());
            do {
                int index = random.nextInt(random.nextBoolean() ? mutated.length : Math.min(mutated.length, 100));
                mutated[index] =
                        (byte) (random.nextBoolean() ? random.nextInt() : mutated[index] + random.nextInt(-2, 3));
            } while (random.nextBoolean());

            assertAllocatesAtMost(
                    Allocations.MAX_FUZZ_BYTES,
                    () -> assertThat(decodeIfValid(DECODER, mutated))
                            .isEqualTo(decodeIfValid(new ColumnDecoder(), mutated)));
        }
    }

    @Example
    void restoresValuesThatExceedTheLimitsOfTheGraph() throws ProtocolException {
        // Edges of one column, columns, edges of all columns, and the size of a literal.
        assertRoundTrip(IntStream.range(0, 2000)
                .mapToObj(index -> "{\"k" + index + "\":1}")
                .toList());
        assertRoundTrip(List.of(IntStream.range(0, 3000)
                .mapToObj(index -> "\"k" + index + "\":1")
                .collect(Collectors.joining(",", "{", "}"))));
        Random random = new Random(1);
        assertRoundTrip(Stream.generate(() -> random.ints(20, 0, 200)
                        .mapToObj(index -> "\"k" + index + "\":1")
                        .collect(Collectors.joining(",", "{", "}")))
                .limit(2000)
                .toList());
        assertRoundTrip(List.of("[".repeat(100_000) + "1", "{\"" + "\\".repeat(100_001) + "\""));
        assertRoundTrip(IntStream.range(1, 2000)
                .mapToObj(index -> encodeVarint(8L * index) + "\1")
                .toList());
        assertRoundTrip(Collections.nCopies(100, "\n\2\10\1".repeat(5000)));
        // Values of one record, values of all records, and a dictionary.
        assertRoundTrip(Collections.nCopies(100, "[" + "1,".repeat(10_000)));
        assertRoundTrip(Collections.nCopies(ColumnEncoder.MAX_RECORD_COUNT, "[" + "1,".repeat(20)));
        assertRoundTrip(IntStream.range(0, 300)
                .mapToObj(record -> IntStream.range(0, 1000)
                        .mapToObj(index -> Integer.toString((1000 * record + index) / 4))
                        .collect(Collectors.joining(",", "[", "]")))
                .toList());
    }

    @Example
    void dividesMessagesAfterASchemaId() {
        // The width varies, so that an undivided value has no fixed layout.
        List<IntFunction<String>> formats = List.of(
                index -> "\0\0\0\0\7{\"" + "k".repeat(100) + "\":" + index + "}",
                index -> "\0\0\0\0\7\0\n" + (char) 100 + "k".repeat(100) + "\20" + encodeVarint(index));
        for (IntFunction<String> format : formats) {
            List<String> values = IntStream.range(0, 1000).mapToObj(format).toList();

            assertThat(encodeValues(values, new ByteArrayOutputStream()).size()).isLessThan(15_000);
        }
    }

    @Example
    void leavesTooManyRecordsAndTooManyBytesInRows() {
        ByteArrayOutputStream rows = new ByteArrayOutputStream();

        assertThat(encodeValues(Collections.nCopies(ColumnEncoder.MAX_RECORD_COUNT + 1, ""), rows))
                .isNull();
        assertThat(encodeValues(List.of("x".repeat(ColumnFormat.MAX_SIZE)), rows))
                .isNull();
    }

    @Example
    void refusesACycleOfEmptyEdges() {
        // One record. The key column has one empty value, and one empty edge that leads back to it.
        byte[] columns = {0, 14, 0, 0, 3, 4, 3, 2, 1, 1, 1, 1, 1, 1, 1, 1, 1, 2, 0, 0, 0, 0};

        assertThatThrownBy(() -> DECODER.decodeColumns(columns, columns.length))
                .isInstanceOf(ProtocolException.class)
                .hasMessageContaining("too few values");
    }

    private static byte[] decodeIfValid(ColumnDecoder decoder, byte[] columns) {
        try {
            Rows rows = decoder.decodeColumns(columns, columns.length);
            return Arrays.copyOf(rows.bytes(), rows.size());
        } catch (ProtocolException expected) {
            return null;
        }
    }

    private static void assertRoundTrip(List<String> values) throws ProtocolException {
        ByteArrayOutputStream expected = new ByteArrayOutputStream();
        Columns columns = encodeValues(values, expected);

        Rows rows = DECODER.decodeColumns(columns.bytes(), columns.size());

        assertThat(Arrays.mismatch(Arrays.copyOf(rows.bytes(), rows.size()), expected.toByteArray()))
                .isEqualTo(-1);
        assertThat(IntIterators.unwrap(rows.valueSizes()))
                .isEqualTo(values.stream()
                        .mapToInt(value -> value == null ? -1 : value.length())
                        .toArray());
        assertThat(columns.blockEnds().toIntArray()).isSorted().doesNotHaveDuplicates();
    }

    /** Also writes the rows without their value sizes to {@code expected}. */
    private static Columns encodeValues(List<String> values, ByteArrayOutputStream expected) {
        StringBuilder rows = new StringBuilder();
        RecordIndex records = new RecordIndex();
        for (int index = 0; index < values.size(); index++) {
            String value = values.get(index);
            String prefix = "p".repeat(index % 3);
            String timestamp = Integer.toString(index % 7);
            String key = index % 5 == 0 ? "" : "k" + index % 11;
            int timestampStart = rows.append(prefix).length();
            int timestampEnd = rows.append(timestamp).length();
            int keyStart = rows.append('s').length();
            records.addRecord(
                    timestampStart,
                    timestampEnd,
                    keyStart,
                    rows.append(key).length(),
                    value == null ? -1 : value.length());
            rows.append(value == null ? "" : value);
            expected.writeBytes((prefix + timestamp + key + (value == null ? "" : value)).getBytes(ISO_8859_1));
        }
        expected.write('"');
        int size = rows.append('"').length();
        return ENCODER.encodeColumns(
                rows.append("1".repeat(Words.PADDING)).toString().getBytes(ISO_8859_1), size, records);
    }

    /** Returns records of a random schema, of which some are null or damaged. A character stands for a byte. */
    private static List<String> createValues(Random random, int maxCountLog) {
        boolean json = random.nextBoolean();
        Supplier<String> schema = json ? createJsonSchema(random, 0) : createProtobufSchema(random, 0);
        Supplier<String> rareSchema = json ? createProtobufSchema(random, 0) : createJsonSchema(random, 0);
        String schemaId = random.nextInt(4) > 0 ? "" : json ? "\0\0\0\0\"" : "\0\0\0\0001\0";
        int damagePeriod = 1 << random.nextInt(12);
        List<String> values = new ArrayList<>();
        for (int count = random.nextInt(2 << random.nextInt(maxCountLog)); count > 0; count--) {
            StringBuilder value =
                    new StringBuilder(schemaId + (random.nextInt(damagePeriod) == 0 ? rareSchema : schema).get());
            if (random.nextInt(damagePeriod) == 0 && !value.isEmpty()) {
                value.setCharAt(random.nextInt(value.length()), "\"\\{}:1 \0\u00ff".charAt(random.nextInt(9)));
                value.setLength(random.nextBoolean() ? value.length() : random.nextInt(value.length()));
            }
            values.add(random.nextInt(4 * damagePeriod) == 0 ? null : value.toString());
        }
        return values;
    }

    private static Supplier<String> createProtobufSchema(Random random, int depth) {
        List<Supplier<String>> fields = new ArrayList<>();
        for (int count = 1 + random.nextInt(depth == 0 ? 8 : 2); count > 0; count--) {
            int tag = 8 * (1 + random.nextInt(1 << random.nextInt(12)));
            int bitCount = random.nextInt(Long.SIZE);
            Supplier<String> content = depth < 8 && random.nextBoolean()
                    ? createProtobufSchema(random, depth + 1)
                    : createJsonSchema(random, 2);
            fields.add(
                    switch (random.nextInt(5)) {
                        case 0 -> () -> encodeVarint(tag) + encodeVarint(random.nextLong() >>> bitCount);
                        case 1 -> () -> encodeVarint(tag + 1) + "\0\1\2\3\4\5\6" + (char) random.nextInt(256);
                        case 2 -> () -> encodeVarint(tag + 5) + "\0\1\2" + (char) random.nextInt(256);
                        default ->
                            () -> {
                                String bytes = content.get();
                                return encodeVarint(tag + 2) + encodeVarint(bytes.length()) + bytes;
                            };
                    });
        }
        return () -> fields.stream()
                .filter(field -> random.nextInt(8) > 0)
                .map(Supplier::get)
                .collect(Collectors.joining());
    }

    private static String encodeVarint(long value) {
        return value >>> 7 == 0
                ? String.valueOf((char) value)
                : (char) ((value & 0x7F) | 0x80) + encodeVarint(value >>> 7);
    }

    private static Supplier<String> createJsonSchema(Random random, int depth) {
        int size = random.nextInt(1 << random.nextInt(9));
        switch (depth == 0 && random.nextInt(4) > 0 ? 0 : random.nextInt(depth > 1 ? 2 : 0, 7)) {
            case 0 -> {
                List<Supplier<String>> fields = Stream.generate(() -> createJsonSchema(random, depth + 1))
                        .limit(random.nextInt(7))
                        .toList();
                String separator = "k".repeat(size % 30) + (random.nextBoolean() ? "\":" : "\" : ");
                return () -> IntStream.range(0, fields.size())
                        .filter(index -> index % 3 != 2 || random.nextBoolean())
                        .mapToObj(index ->
                                "\"" + index + separator + fields.get(index).get())
                        .collect(Collectors.joining(",", "{", "}"));
            }
            case 1 -> {
                Supplier<String> element = createJsonSchema(random, depth + 1);
                return () ->
                        Stream.generate(element).limit(random.nextInt(4)).collect(Collectors.joining(",", "[", "]"));
            }
            case 2 -> {
                return () -> List.of("true", "null", "-1.5e3", "\"\"", "\"a\\\"\\\\\"")
                        .get(random.nextInt(5));
            }
            case 3 -> {
                return () -> Long.toString(size * 1000L + random.nextInt(1 + size * size));
            }
            case 4 -> {
                return () -> "\""
                        + HexFormat.of()
                                .toHexDigits(random.nextInt(1 + 4 * size))
                                .repeat(1 + size % 3) + "\"";
            }
            default -> {
                List<String> alphabets = List.of("-", "0123456789", "09af", "/:`g0", "AZ\u0080\u00b0\u00e1", "\0\1x");
                int alphabetCount = 1 + random.nextInt(alphabets.size());
                int[] template = random.ints(size, 0, alphabetCount).toArray();
                boolean fixed = random.nextBoolean();
                return () -> Arrays.stream(template, 0, fixed ? size : random.nextInt(size + 1))
                        .mapToObj(alphabets::get)
                        .map(alphabet -> String.valueOf(alphabet.charAt(random.nextInt(alphabet.length()))))
                        .collect(Collectors.joining("", "\"", "\""));
            }
        }
    }
}
