package io.sitemirror.worker.position.query;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import org.apache.commons.lang3.math.NumberUtils;

/** Matches the patterns of requests with RE2/J, whose time is linear, because the thread that mirrors positions runs it. */
public final class GroupMatcher {
    /** Plain, quoted, escaped or bracketed text, in capturing groups 1 to 4, or the separator of alternatives. */
    private static final Pattern LITERAL_TOKEN = Pattern.compile(
            "([^\\\\.\\[\\]{}()*+?^$|]+)|\\\\Q(.*?)\\\\E|\\\\(\\p{Punct})|\\[([.*+?$|(){}])]|\\|", Pattern.DOTALL);

    /** A counted repetition of a group, in capturing groups 1 and 2. The compiler expands them, so nested ones multiply. */
    private static final Pattern GROUP_REPETITION = Pattern.compile("\\)\\{(\\d{1,9})(?:,(\\d{0,9}))?}");

    private static final int MAX_EXPANSION_FACTOR = 1_000;

    private final Duration timeout;

    public GroupMatcher(Duration timeout) {
        this.timeout = timeout;
    }

    /** Returns all IDs that {@code expression} matches, if it is an alternation of literal text. */
    public static Optional<Set<String>> parseGroupIds(String expression) {
        Set<String> groupIds = new HashSet<>();
        StringBuilder groupId = new StringBuilder();
        Matcher token = LITERAL_TOKEN.matcher(expression);
        for (int index = 0; index < expression.length(); index = token.end()) {
            if (!token.region(index, expression.length()).lookingAt()) {
                return Optional.empty();
            }
            if (token.group().equals("|")) {
                groupIds.add(groupId.toString());
                groupId.setLength(0);
            }
            for (int captureIndex = 1; captureIndex <= token.groupCount(); captureIndex++) {
                groupId.append(Objects.requireNonNullElse(token.group(captureIndex), ""));
            }
        }
        groupIds.add(groupId.toString());
        return Optional.of(groupIds);
    }

    /** Returns the IDs that {@code expression} names. Users rarely escape the dots of an ID, so those count as literal. */
    public static Set<String> listNamedGroups(String expression) {
        return parseGroupIds(expression)
                .or(() -> parseGroupIds(expression.replace(".", "[.]")))
                .orElse(Set.of());
    }

    /** Returns which of {@code names} match, or throws {@link PatternSyntaxException}. */
    public Predicate<String> selectGroups(String expression, Supplier<List<String>> names) {
        if (expression.equals(".*")) {
            return name -> true;
        }
        Optional<Set<String>> groupIds = parseGroupIds(expression);
        if (groupIds.isPresent()) {
            return groupIds.get()::contains;
        }
        com.google.re2j.Pattern pattern = compilePattern(expression);
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        Set<String> selected = new HashSet<>();
        for (String name : names.get()) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new PatternSyntaxException(
                        "matching it takes over " + timeout.toMillis() + " ms", expression, -1);
            }
            if (pattern.matches(name)) {
                selected.add(name);
            }
        }
        return selected::contains;
    }

    /** Compiles the pattern of a request, or throws {@link PatternSyntaxException}. */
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
            return com.google.re2j.Pattern.compile(expression, com.google.re2j.Pattern.DOTALL);
        } catch (com.google.re2j.PatternSyntaxException e) {
            throw new PatternSyntaxException(
                    e.getDescription() + "; RE2 syntax has no lookaround or backreference", expression, -1);
        } catch (StackOverflowError e) {
            throw new PatternSyntaxException("it is nested too deeply", expression, -1);
        }
    }
}
