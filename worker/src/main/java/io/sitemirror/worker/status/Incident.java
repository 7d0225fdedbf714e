package io.sitemirror.worker.status;

import java.time.Instant;
import java.util.List;

/**
 * The latest loss of one kind at one subject. It is a problem until an operator acknowledges its {@code id}.
 *
 * @param id equal for two reports only if they describe the same event
 * @param lastOffset for {@link #FOREIGN_RECORDS}, the copy's offset of the last such record; for an unanswered gap, its
 *     origin offset; otherwise -1
 */
public record Incident(String id, String kind, String subject, String cause, String fix, long timeMs, long lastOffset) {
    public static final String FOREIGN_RECORDS = "foreign_records";
    public static final String PEER_UNANSWERED = "peer_unanswered";
    public static final String RECORDS_ONLY_AT_PEER = "records_only_at_peer";
    public static final String FORMER_TOPIC_UNFINISHED = "former_topic_unfinished";

    /** The kinds that say that a copy has passed records which another site holds, or may hold. */
    public static final List<String> PASSED_RECORDS_KINDS =
            List.of(PEER_UNANSWERED, RECORDS_ONLY_AT_PEER, FORMER_TOPIC_UNFINISHED);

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
