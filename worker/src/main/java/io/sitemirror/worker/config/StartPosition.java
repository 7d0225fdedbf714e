package io.sitemirror.worker.config;

import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.Locale;

/**
 * Where the copy of a partition starts if the target has no progress for it.
 *
 * @param timestampMs a record timestamp, or the ListOffsets value for earliest (-2) or latest (-1)
 */
public record StartPosition(long timestampMs) {
    public static final StartPosition EARLIEST = new StartPosition(-2);
    public static final StartPosition LATEST = new StartPosition(-1);

    static StartPosition parse(String text) {
        try {
            return switch (text.toLowerCase(Locale.ROOT)) {
                case "earliest" -> EARLIEST;
                case "latest" -> LATEST;
                default ->
                    new StartPosition(Math.max(
                            0,
                            OffsetDateTime.parse(text.replace(' ', 'T'))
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
