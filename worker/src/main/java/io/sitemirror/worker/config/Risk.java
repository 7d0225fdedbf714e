package io.sitemirror.worker.config;

import java.util.Arrays;
import java.util.Locale;

/** A property of a Kafka cluster under which a promise can break. It fails {@code check} unless the file accepts it. */
public enum Risk {
    FEW_REPLICAS,
    POWER_LOSS,
    SHORT_RETENTION,
    COMPACTED_COMMITS,
    WRITABLE_COPIES,
    READABLE_COPIES,
    SKIPPED_MARKERS,
    EXPIRING_TRANSACTIONAL_IDS;

    static Risk parse(String text) {
        return Arrays.stream(values())
                .filter(risk -> risk.toString().equalsIgnoreCase(text.replace('_', '-')))
                .findAny()
                .orElseThrow(() -> new IllegalArgumentException(
                        "expected one of " + Arrays.toString(values()) + ", found '" + text + "'"));
    }

    /** Returns the name in the configuration file. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
