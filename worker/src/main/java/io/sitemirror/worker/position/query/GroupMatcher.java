package io.sitemirror.worker.position.query;

import io.sitemirror.worker.runtime.DaemonThreads;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import java.util.stream.Collectors;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.kafka.common.errors.InterruptException;
import org.jspecify.annotations.Nullable;

/**
 * Matches the patterns of requests on another thread, and waits for at most {@code timeout}. A pattern can backtrack
 * without reading a character, which {@link GroupSelector} does not see, and a match cannot be cancelled.
 */
public final class GroupMatcher {
    /** Plain, quoted, escaped or bracketed text, in capturing groups 1 to 4, or the separator of alternatives. */
    private static final Pattern LITERAL_TOKEN = Pattern.compile(
            "([^\\\\.\\[\\]{}()*+?^$|]+)|\\\\Q(.*?)\\\\E|\\\\(\\p{Punct})|\\[([.*+?$|(){}])]|\\|", Pattern.DOTALL);

    private final Duration timeout;
    private @Nullable Future<?> lastMatch;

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

    /** Returns which of {@code names} match, or throws {@link PatternSyntaxException}. */
    public Predicate<String> selectGroups(String expression, Supplier<List<String>> names) {
        Optional<Set<String>> groupIds = parseGroupIds(expression);
        if (groupIds.isPresent()) {
            return groupIds.get()::contains;
        }
        if (lastMatch != null && !lastMatch.isDone()) {
            throw new PatternSyntaxException(
                    "a worker is still matching an earlier one; name a single group, or restart the workers",
                    expression,
                    -1);
        }
        GroupSelector selector = new GroupSelector(expression);
        List<String> candidates = names.get();
        FutureTask<Set<String>> match =
                new FutureTask<>(() -> candidates.stream().filter(selector).collect(Collectors.toSet()));
        lastMatch = match;
        DaemonThreads.createThread("group-pattern", match).start();
        try {
            return match.get(timeout.toMillis(), TimeUnit.MILLISECONDS)::contains;
        } catch (TimeoutException e) {
            throw new PatternSyntaxException("matching it takes over " + timeout.toMillis() + " ms", expression, -1);
        } catch (ExecutionException e) {
            throw ExceptionUtils.asRuntimeException(e.getCause());
        } catch (InterruptedException e) {
            throw new InterruptException(e);
        }
    }
}
