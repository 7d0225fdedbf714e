package io.sitemirror.worker.position.query;

import io.sitemirror.worker.config.LinearPatterns;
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

/** Matches the patterns of requests with RE2/J, whose time is linear, because the thread that mirrors positions runs it. */
public final class GroupMatcher {
    /** Plain, quoted, escaped or bracketed text, in capturing groups 1 to 4, or the separator of alternatives. */
    private static final Pattern LITERAL_TOKEN = Pattern.compile(
            "([^\\\\.\\[\\]{}()*+?^$|]+)|\\\\Q(.*?)\\\\E|\\\\(\\p{Punct})|\\[([.*+?$|(){}])]|\\|", Pattern.DOTALL);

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
        com.google.re2j.Pattern pattern = LinearPatterns.compilePattern(expression);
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
}
