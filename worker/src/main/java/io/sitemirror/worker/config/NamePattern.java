package io.sitemirror.worker.config;

import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/** A regular expression that must match a whole topic or group name. */
public final class NamePattern {
    /** 16 KiB per character of the longest group ID. Only the used part takes memory. */
    private static final long LARGE_STACK_BYTES = 512L << 20;

    private final Pattern pattern;
    private final String text;
    private final String template;

    public NamePattern(String expression) {
        this(expression, expression);
    }

    /** {@code template} is {@code expression} before the expansion of the local site's name. */
    NamePattern(String expression, String template) {
        this(Pattern.compile(expression, Pattern.DOTALL), expression, template);
    }

    private NamePattern(Pattern pattern, String text, String template) {
        this.pattern = pattern;
        this.text = text;
        this.template = template;
    }

    /** Returns this pattern with a text that is equal at all sites. */
    public NamePattern toTemplate() {
        return new NamePattern(pattern, template, template);
    }

    /** A repeated group recurses for each repetition, so a long name may be matched on a thread with a larger stack. */
    public boolean matches(String name) {
        try {
            return pattern.matcher(name).matches();
        } catch (StackOverflowError e) {
            return CompletableFuture.supplyAsync(
                            () -> pattern.matcher(name).matches(),
                            task -> new Thread(null, task, "name-pattern", LARGE_STACK_BYTES).start())
                    .join();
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
