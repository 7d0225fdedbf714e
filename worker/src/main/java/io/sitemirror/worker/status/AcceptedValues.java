package io.sitemirror.worker.status;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;

/** Parses the conditions that a caller of {@code /ready} or {@code failover} accepts. */
public final class AcceptedValues {
    private AcceptedValues() {}

    /** Returns the {@code choices} that the comma-separated {@code arguments} name, or throws {@link IllegalArgumentException}. */
    public static <T extends Enum<T>> Set<T> parseValues(List<String> arguments, Set<T> choices) {
        return arguments.stream()
                .flatMap(argument -> Arrays.stream(argument.split(",", -1)))
                .map(value -> choices.stream()
                        .filter(choice -> choice.name()
                                .equalsIgnoreCase(
                                        value.strip().replace(' ', '_').replace('-', '_')))
                        .findFirst()
                        .orElseThrow(() -> new IllegalArgumentException("Expected 'accept' to be among "
                                + choices.toString().toLowerCase(Locale.ROOT) + ", found '" + value + "'.")))
                .collect(Collectors.toUnmodifiableSet());
    }
}
