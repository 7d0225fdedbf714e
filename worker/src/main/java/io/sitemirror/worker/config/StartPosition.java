package io.sitemirror.worker.config;

import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.util.Locale;

/**
 * Where the copy of a partition starts if the target has no progress for it.
 *
 * @param timestampMs a record timestamp, or the ListOffsets value for earliest (-2) or latest (-1)
 */
public record StartPosition(long timestampMs) {
    public static final StartPosition EARLIEST = new StartPosition(-2);
    public static final StartPosition LATEST = new StartPosition(-1);

    private static final DateTimeFormatter TIMESTAMP_FORMAT = new DateTimeFormatterBuilder()
            .parseCaseInsensitive()
            .append(DateTimeFormatter.ISO_LOCAL_DATE)
            .appendPattern("['T'][ ]")
            .append(DateTimeFormatter.ISO_LOCAL_TIME)
            .appendPattern("[ ][XXX][X]")
            .toFormatter(Locale.ROOT)
            .withResolverStyle(ResolverStyle.STRICT);

    static StartPosition parse(String text) {
        try {
            return switch (text.toLowerCase(Locale.ROOT)) {
                case "earliest" -> EARLIEST;
                case "latest" -> LATEST;
                default ->
                    new StartPosition(Math.max(
                            0,
                            OffsetDateTime.parse(text, TIMESTAMP_FORMAT)
                                    .toInstant()
                                    .toEpochMilli()));
            };
        } catch (DateTimeParseException e) {
            throw new IllegalArgumentException(
                    "expected earliest, latest or a timestamp with a time zone, such as 2027-01-31T08:00:00Z, found '"
                            + text + "'",
                    e);
        }
    }
}
