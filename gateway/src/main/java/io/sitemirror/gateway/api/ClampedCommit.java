package io.sitemirror.gateway.api;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The position of a commit beyond a copy or in a log without a leader, which is stored as a lower offset. It is that commit's metadata, unless the client
 * has its own: {@code sitemirror/v1/SITE/OFFSET/POSITION}. Any later commit replaces it.
 *
 * @param offset the stored offset at {@code site}. With any other, a tool or a translation has copied the metadata.
 */
record ClampedCommit(String site, long offset, long position) {
    private static final String PREFIX = "sitemirror/v1/";
    private static final Pattern FORMAT = Pattern.compile(PREFIX + "([^/]+)/([0-9]{1,18})/([0-9]{1,18})");

    /** Returns null for a client's metadata. */
    static @Nullable ClampedCommit parseMetadata(@Nullable String metadata) {
        Matcher matcher = metadata == null || !metadata.startsWith(PREFIX) ? null : FORMAT.matcher(metadata);
        return matcher == null || !matcher.matches()
                ? null
                : new ClampedCommit(
                        matcher.group(1), Long.parseLong(matcher.group(2)), Long.parseLong(matcher.group(3)));
    }

    /** Returns what the client has committed, if {@code metadata} is stored. */
    static @Nullable String selectClientMetadata(@Nullable String metadata) {
        return parseMetadata(metadata) == null ? metadata : "";
    }

    String toMetadata() {
        return PREFIX + site + "/" + offset + "/" + position;
    }
}
