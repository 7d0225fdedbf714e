package io.sitemirror.worker.config;

import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import org.apache.commons.lang3.math.NumberUtils;

/** Compiles regular expressions with RE2/J, which matches in linear time. */
public final class LinearPatterns {
    /** A counted repetition of a group, in capturing groups 1 and 2. The compiler expands them, so nested ones multiply. */
    private static final Pattern GROUP_REPETITION = Pattern.compile("\\)\\{(\\d{1,9})(?:,(\\d{0,9}))?}");

    /** An alternation operator, or a part of an expression in which {@code |} is a literal. */
    private static final Pattern ALTERNATION_TOKEN = Pattern.compile(
            "\\||\\\\Q.*?(?:\\\\E|\\z)|\\\\.|\\[\\^?+]?+(?:\\[:\\^?\\w+:]|\\\\.|[^]])*+]", Pattern.DOTALL);

    private static final int MAX_EXPANSION_FACTOR = 1_000;

    private LinearPatterns() {}

    /** Compiles {@code expression}, or throws {@link PatternSyntaxException}. */
    public static com.google.re2j.Pattern compilePattern(String expression) {
        double expansionFactor = GROUP_REPETITION
                .matcher(expression)
                .results()
                .mapToDouble(match ->
                        Math.max(1, Math.max(NumberUtils.toInt(match.group(1)), NumberUtils.toInt(match.group(2)))))
                .reduce(1, (left, right) -> left * right);
        if (expansionFactor > MAX_EXPANSION_FACTOR) {
            throw new PatternSyntaxException(
                    "the product of its groups' repetition counts exceeds " + MAX_EXPANSION_FACTOR, expression, -1);
        }
        try {
            return com.google.re2j.Pattern.compile(separateAlternatives(expression), com.google.re2j.Pattern.DOTALL);
        } catch (com.google.re2j.PatternSyntaxException e) {
            throw new PatternSyntaxException(
                    e.getDescription() + "; RE2 syntax has no lookaround or backreference", expression, -1);
        } catch (StackOverflowError e) {
            throw new PatternSyntaxException("it is nested too deeply", expression, -1);
        }
    }

    /** RE2/J merges the first letters of {@code [Pp]x|Py} as if they were equal. An empty group keeps it from merging any. */
    private static String separateAlternatives(String expression) {
        return ALTERNATION_TOKEN
                .matcher(expression)
                .replaceAll(token -> token.group().equals("|") ? "|()" : "$0");
    }
}
