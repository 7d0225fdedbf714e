package io.sitemirror.worker.config;

import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.status.ProblemRegistry;
import java.io.File;
import java.nio.file.Path;
import java.util.Objects;

/** Applies changes of the configuration file to a running worker. An invalid file changes nothing. */
public final class ConfigReloader {
    private record FileVersion(long modificationTimeMs, long size) {}

    private final Path file;
    private final String site;
    private final ObservableValue<MirrorConfig> config;
    private final MirrorConfig initialConfig;
    private final ProblemRegistry problems;
    private FileVersion observedVersion = new FileVersion(-1, -1);
    private FileVersion appliedVersion = observedVersion;

    public ConfigReloader(Path file, String site, ObservableValue<MirrorConfig> config, ProblemRegistry problems) {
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
        if (version.equals(observedVersion) && !version.equals(appliedVersion)) {
            appliedVersion = version;
            reload();
        }
        observedVersion = version;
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
                config.set(newConfig);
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
