package io.sitemirror.worker.config;

import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.status.ProblemRegistry;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Applies changes of the configuration file to a running worker. An invalid file changes nothing. */
public final class ConfigReloader {
    private static final Duration SETTLING_TIME = Duration.ofSeconds(10);

    private record FileVersion(long modificationTimeMs, long size) {}

    private final Path file;
    private final String site;
    private final ObservableValue<MirrorConfig> config;
    private final MirrorConfig initialConfig;
    private final ProblemRegistry problems;
    private FileVersion observedVersion = new FileVersion(-1, -1);
    private boolean parsed;
    private final LongSupplier nanoClock;
    private long changeNanos;
    private @Nullable MirrorConfig pendingConfig;

    public ConfigReloader(Path file, String site, ObservableValue<MirrorConfig> config, ProblemRegistry problems) {
        this(file, site, config, problems, System::nanoTime);
    }

    ConfigReloader(
            Path file,
            String site,
            ObservableValue<MirrorConfig> config,
            ProblemRegistry problems,
            LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        this.file = file;
        this.site = site;
        this.config = config;
        this.problems = problems;
        initialConfig = config.get();
    }

    /** Reloads a changed file once two consecutive calls see the same version, so that an editor can finish writing. */
    public void pollFile() {
        File polledFile = file.toFile();
        FileVersion version = new FileVersion(polledFile.lastModified(), polledFile.length());
        if (!version.equals(observedVersion)) {
            observedVersion = version;
            changeNanos = nanoClock.getAsLong();
            pendingConfig = null;
            parsed = false;
        } else if (!parsed) {
            parsed = true;
            reload();
        }
        if (pendingConfig != null
                && (isSafeIfTruncated(pendingConfig, config.get())
                        || nanoClock.getAsLong() - changeNanos >= SETTLING_TIME.toNanos())) {
            config.set(pendingConfig);
            pendingConfig = null;
        }
    }

    /** A partly written file can be valid. Returns whether it exports nothing more, and keeps overrides and budgets. */
    private static boolean isSafeIfTruncated(MirrorConfig next, MirrorConfig current) {
        return next.topics().isSubsetOf(current.topics())
                && next.groups().isSubsetOf(current.groups())
                && isSubset(next.flows(), current.flows())
                && current.sites().keySet().containsAll(next.sites().keySet())
                && next.topics().overrides().equals(current.topics().overrides())
                && next.links().keySet().containsAll(current.links().keySet());
    }

    private static boolean isSubset(@Nullable List<FlowConfig> flows, @Nullable List<FlowConfig> otherFlows) {
        return otherFlows == null
                || (flows != null
                        && flows.stream()
                                .allMatch(flow -> otherFlows.stream()
                                        .anyMatch(other -> flow.from().equals(other.from())
                                                && flow.to().equals(other.to())
                                                && flow.isSubsetOf(other))));
    }

    private void reload() {
        try {
            MirrorConfig newConfig = ConfigReader.read(file, site);
            problems.clear("config_invalid", file.toString());
            if (!newConfig
                            .getSite(site)
                            .kafkaProperties()
                            .equals(initialConfig.getSite(site).kafkaProperties())
                    || newConfig.tls().enabled() != initialConfig.tls().enabled()) {
                problems.report(
                        "config_needs_restart",
                        file.toString(),
                        "The Kafka properties of site " + site
                                + " or tls.enabled changed; the previous configuration stays in effect.",
                        "Restart the workers one at a time.");
                return;
            }
            problems.clear("config_needs_restart", file.toString());
            if (!newConfig.equals(config.get())) {
                pendingConfig = newConfig;
            }
        } catch (InvalidConfigException e) {
            problems.report(
                    "config_invalid",
                    file.toString(),
                    Objects.toString(e.getMessage()),
                    "Correct the file. The previous configuration stays in effect.");
        }
    }
}
