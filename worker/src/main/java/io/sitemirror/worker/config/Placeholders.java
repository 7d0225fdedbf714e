package io.sitemirror.worker.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Expands <code>${site}</code>, <code>${env:NAME}</code> and <code>${file:PATH}</code> in configuration values.
 *
 * @param directory the base of relative paths
 * @param site the local site, or null to leave <code>${site}</code> unexpanded
 */
record Placeholders(Path directory, @Nullable String site) {
    private static final Pattern PLACEHOLDER = Pattern.compile("\\$\\{(?:site|env:([^}]+)|file:([^}]+))}");

    String expand(String text) {
        return PLACEHOLDER.matcher(text).replaceAll(match -> {
            if (match.group(1) != null) {
                return Matcher.quoteReplacement(readVariable(match.group(1)));
            }
            if (match.group(2) != null) {
                return Matcher.quoteReplacement(readFile(directory.resolve(match.group(2))));
            }
            return Matcher.quoteReplacement(site == null ? match.group() : site);
        });
    }

    /** Returns the modification time of each file that {@code text} refers to, or 0 for an absent one. */
    Map<Path, Long> getModificationTimesMs(String text) {
        Map<Path, Long> timesMs = new HashMap<>();
        PLACEHOLDER
                .matcher(text)
                .results()
                .map(match -> match.group(2))
                .filter(Objects::nonNull)
                .flatMap(path -> resolvePath(path).stream())
                .forEach(file -> timesMs.put(file, file.toFile().lastModified()));
        return timesMs;
    }

    private Optional<Path> resolvePath(String path) {
        try {
            return Optional.of(directory.resolve(path));
        } catch (InvalidPathException e) {
            return Optional.empty();
        }
    }

    private static String readVariable(String name) {
        String value = System.getenv(name);
        if (value == null) {
            throw new IllegalArgumentException("environment variable " + name + " is not set");
        }
        return value;
    }

    private static String readFile(Path file) {
        try {
            return Files.readString(file).replaceAll("^\uFEFF|[\r\n]+\\z", "");
        } catch (IOException e) {
            throw new IllegalArgumentException(
                    "cannot read " + file + " (" + e.getClass().getSimpleName() + ")", e);
        }
    }
}
