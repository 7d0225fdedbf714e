package io.sitemirror.worker.status;

import java.time.Instant;

/**
 * The latest loss of one kind at one subject. It is a problem until an operator acknowledges its {@code id}.
 *
 * @param id equal for two reports only if they describe the same event
 * @param lastOffset for {@link #FOREIGN_RECORDS}, the copy's offset of the last such record; for an unanswered gap, its
 *     origin offset; otherwise -1
 */
public record Incident(String id, String kind, String subject, String cause, String fix, long timeMs, long lastOffset) {
    public static final String FOREIGN_RECORDS = "foreign_records";

    public static String toKey(String kind, String subject) {
        return kind + "/" + subject;
    }

    public String toKey() {
        return toKey(kind, subject);
    }

    public Problem toProblem() {
        return new Problem(
                kind,
                subject,
                cause + " Found at " + Instant.ofEpochSecond(timeMs / 1000) + ".",
                fix + " Then run `sitemirror acknowledge`.");
    }
}
