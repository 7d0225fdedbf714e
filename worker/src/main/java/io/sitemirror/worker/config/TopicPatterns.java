package io.sitemirror.worker.config;

import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Refuses topic patterns that cannot match the names that their author meant. */
final class TopicPatterns {
    /** Every element of a regular expression that is not a literal character. */
    private static final Pattern SYNTAX = Pattern.compile(String.join(
            "|",
            "\\$\\{site}",
            "\\\\[pPxN]\\{[^}]*}|\\\\k<\\w+>|\\\\[\\w.-]",
            "\\[(?:\\\\.|[^\\]\\\\])++]+",
            "\\{\\d+,?\\d*}",
            "\\(\\?(?:<\\w+>|<?[=!]|>|[a-zA-Z-]*:?)",
            "(?<!\\\\)[()|*+?^$]"));

    private static final Pattern ILLEGAL_CHARACTER = Pattern.compile("[^\\w.\\\\-]");
    private static final Pattern COMMENTS_FLAG = Pattern.compile("\\(\\?[a-zA-Z]*x");
    private static final Pattern SHELL_WILDCARD = Pattern.compile("(?<!\\\\)[a-zA-Z_-]\\*(?:$|\\|)");
    private static final Pattern QUOTED_LIST = Pattern.compile("\\[[^\\]]*[, ][^\\]]*]");

    private TopicPatterns() {}

    /** Throws {@link IllegalArgumentException} if {@code expression}, or one of its alternatives, is such a pattern. */
    static void validatePattern(String expression) {
        if (COMMENTS_FLAG.matcher(expression).find()) {
            return;
        }
        if (expression.contains("\\\\")) {
            throw new IllegalArgumentException("pattern '" + expression
                    + "' requires a backslash, which no topic name contains; double one only inside double quotes");
        }
        Matcher illegal = ILLEGAL_CHARACTER.matcher(SYNTAX.matcher(expression).replaceAll(""));
        if (illegal.find()) {
            throw new IllegalArgumentException(
                    "pattern '%s' requires the character U+%04X, which no topic name contains; write a list as [a, b], or as one '- a' per line with equal indentation"
                            .formatted(expression, illegal.group().codePointAt(0)));
        }
        OptionalInt nonAscii =
                expression.codePoints().filter(character -> character > 127).findFirst();
        if (nonAscii.isPresent()) {
            throw new IllegalArgumentException(
                    "pattern '%s' has the character U+%04X, which no topic name contains; write a range as [a-z]"
                            .formatted(expression, nonAscii.getAsInt()));
        }
        if (QUOTED_LIST.matcher(expression).matches()) {
            throw new IllegalArgumentException(
                    "pattern '" + expression + "' matches one character; write a list without quotes around it");
        }
        if (SHELL_WILDCARD.matcher(expression).find()) {
            throw new IllegalArgumentException(
                    "in pattern '" + expression + "', * repeats only the preceding character; write .* for any suffix");
        }
    }
}
