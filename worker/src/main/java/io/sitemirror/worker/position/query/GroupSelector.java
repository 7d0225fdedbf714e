package io.sitemirror.worker.position.query;

import io.sitemirror.worker.config.NamePattern;
import java.util.function.Predicate;
import java.util.regex.PatternSyntaxException;

/**
 * Matches the group names of one request with bounded backtracking, because the thread that mirrors positions waits for it.
 * A pattern that exceeds the bound causes a {@link PatternSyntaxException}.
 */
public final class GroupSelector implements Predicate<String> {
    private static final long INITIAL_READ_COUNT = 10_000_000;
    private static final long READS_PER_CHARACTER = 100;

    private final NamePattern pattern;
    private long remainingReadCount = INITIAL_READ_COUNT;

    public GroupSelector(String expression) {
        pattern = new NamePattern(expression);
    }

    @Override
    public boolean test(String name) {
        remainingReadCount +=
                READS_PER_CHARACTER * name.length() + pattern.toString().length();
        try {
            return pattern.matches(new CountingName(name));
        } catch (StackOverflowError e) {
            throw createLimitError();
        }
    }

    private PatternSyntaxException createLimitError() {
        return new PatternSyntaxException("it backtracks too much; avoid repeated groups", pattern.toString(), -1);
    }

    private final class CountingName implements CharSequence {
        private final String name;

        CountingName(String name) {
            this.name = name;
        }

        @Override
        public char charAt(int index) {
            if (--remainingReadCount < 0) {
                throw createLimitError();
            }
            return name.charAt(index);
        }

        @Override
        public int length() {
            return name.length();
        }

        @Override
        public CharSequence subSequence(int start, int end) {
            return name.subSequence(start, end);
        }

        @Override
        public String toString() {
            return name;
        }
    }
}
