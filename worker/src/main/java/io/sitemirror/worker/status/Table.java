package io.sitemirror.worker.status;

import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/** A report as text cells, which the terminal and the status page both display. */
public record Table(List<String> headings, List<List<String>> rows) {
    /** Creates a table with one row per element. */
    public static <T> Table of(List<String> headings, List<T> elements, Function<T, Object[]> getCells) {
        return new Table(
                headings,
                elements.stream()
                        .map(element -> Arrays.stream(getCells.apply(element))
                                .map(String::valueOf)
                                .toList())
                        .toList());
    }
}
