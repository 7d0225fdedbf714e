package io.sitemirror.worker.config;

import java.util.Collection;
import java.util.Comparator;
import java.util.Locale;
import org.apache.commons.text.similarity.LevenshteinDistance;

/** Proposes corrections for misspelled names. */
final class Suggestions {
    private static final int MAX_LISTED_CANDIDATES = 12;

    private Suggestions() {}

    /** Returns a clause that names the closest candidate or lists a few; empty if there is nothing to propose. */
    static String suggest(String name, Collection<String> candidates) {
        return candidates.stream()
                .min(Comparator.comparingInt(candidate -> getDistance(name, candidate)))
                .filter(candidate -> getDistance(name, candidate) <= Math.max(2, name.length() / 4))
                .map(candidate -> "; did you mean '" + candidate + "'?")
                .orElse(
                        candidates.size() > MAX_LISTED_CANDIDATES
                                ? ""
                                : "; expected one of: " + String.join(", ", candidates));
    }

    private static int getDistance(String first, String second) {
        return LevenshteinDistance.getDefaultInstance()
                .apply(first.toLowerCase(Locale.ROOT), second.toLowerCase(Locale.ROOT));
    }
}
