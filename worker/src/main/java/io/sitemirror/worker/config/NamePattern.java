package io.sitemirror.worker.config;

import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;

/** A regular expression in Java's syntax that must match a whole topic or group name. No match takes exponential time. */
public final class NamePattern {
    private static final Pattern ESCAPED_TEXT = Pattern.compile("\\\\Q.*?\\\\E|\\\\.", Pattern.DOTALL);
    private static final Pattern LINEAR_IN_JAVA = Pattern.compile("[^*+?{(]*+[*+?]?[^*+?{(]*+");

    /** RE2 gives another meaning to nested classes, intersections, some escapes, the flag U, and the case of other letters. */
    private static final Pattern DIFFERS_IN_RE2 =
            Pattern.compile("\\[[^\\]]*\\[|&&|\\\\[v0-9]|\\(\\?[a-zA-Z-]*U|\\P{ASCII}");

    private static final Pattern REPEATED_GROUP = Pattern.compile("\\)\\s*[*+{]");

    /** Each group or optional element can double the time of Java's matcher. */
    private static final int MAX_BRANCH_COUNT = 20;

    private final Predicate<String> matcher;
    private final String text;
    private final String template;

    public NamePattern(String expression) {
        this(expression, expression);
    }

    /** {@code template} is {@code expression} before the expansion of the local site's name. */
    NamePattern(String expression, String template) {
        this(compileMatcher(expression), expression, template);
    }

    private NamePattern(Predicate<String> matcher, String text, String template) {
        this.matcher = matcher;
        this.text = text;
        this.template = template;
    }

    /** Returns this pattern with a text that is equal at all sites. */
    public NamePattern toTemplate() {
        return new NamePattern(matcher, template, template);
    }

    public boolean matches(String name) {
        return matcher.test(name);
    }

    /** Java's matcher is faster and has more syntax, but backtracks. */
    private static Predicate<String> compileMatcher(String expression) {
        Predicate<String> javaMatcher =
                Pattern.compile(expression, Pattern.DOTALL).asMatchPredicate();
        String syntax = ESCAPED_TEXT.matcher(expression).replaceAll("x");
        if (LINEAR_IN_JAVA.matcher(syntax).matches()) {
            return javaMatcher;
        }
        Optional<Predicate<String>> linearMatcher = compileLinearMatcher(expression);
        if (linearMatcher.isEmpty()
                && (REPEATED_GROUP.matcher(syntax).find()
                        || syntax.replace("(?", "(")
                                        .chars()
                                        .filter(symbol -> symbol == '(' || symbol == '?')
                                        .count()
                                > MAX_BRANCH_COUNT)) {
            throw new PatternSyntaxException(
                    "it can take exponential time: with a repeated group, or over " + MAX_BRANCH_COUNT
                            + " groups and optional elements, use only RE2 syntax, which has no lookaround or backreference",
                    expression,
                    -1);
        }
        return linearMatcher.orElse(javaMatcher);
    }

    private static Optional<Predicate<String>> compileLinearMatcher(String expression) {
        try {
            return DIFFERS_IN_RE2.matcher(expression).find()
                    ? Optional.empty()
                    : Optional.of(LinearPatterns.compilePattern(expression)::matches);
        } catch (PatternSyntaxException e) {
            return Optional.empty();
        }
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof NamePattern otherPattern && toString().equals(otherPattern.toString());
    }

    @Override
    public int hashCode() {
        return toString().hashCode();
    }

    @Override
    public String toString() {
        return text;
    }
}
