package io.sitemirror.worker.config;

import java.util.regex.Pattern;

/** A regular expression that must match a whole topic or group name. */
public final class NamePattern {
    private final Pattern pattern;

    public NamePattern(String expression) {
        pattern = Pattern.compile(expression, Pattern.DOTALL);
    }

    public boolean matches(CharSequence name) {
        return pattern.matcher(name).matches();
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
        return pattern.pattern();
    }
}
