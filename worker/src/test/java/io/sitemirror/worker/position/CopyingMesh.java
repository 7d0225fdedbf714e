package io.sitemirror.worker.position;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.helpers.MessageFormatter;

/** Three {@link CopyingSite}s, whose producers write and whose topics are reconciled once per second. */
final class CopyingMesh extends AbstractMesh<CopyingSite> {
    private static final boolean TRACE_ENABLED = Boolean.getBoolean("simulation.trace");

    CopyingMesh(long seed) {
        super(seed);
        startSites(name -> new CopyingSite(this, name));
        simulation.scheduleRepeatedly(Duration.ofSeconds(1), () -> {
            sites.forEach(CopyingSite::reconcileTopics);
            sites.forEach(CopyingSite::produceRecords);
        });
    }

    CopyingSite getSite(String name) {
        return sites.get(SITE_NAMES.indexOf(name));
    }

    <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    /** Draws a site that is not dark and is not {@code excludedSite}. */
    CopyingSite drawSite(@Nullable CopyingSite excludedSite) {
        return drawElement(sites.stream()
                .filter(site -> !site.dark && !site.equals(excludedSite))
                .toList());
    }

    /** Prints an event with its virtual time if the system property {@code simulation.trace} is true. */
    void traceEvent(String format, Object... arguments) {
        if (TRACE_ENABLED) {
            System.err.printf(
                    "%7.3f %s%n", simulation.getNanoTime() / 1e9, MessageFormatter.basicArrayFormat(format, arguments));
        }
    }
}
