package io.sitemirror.worker.config;

import io.sitemirror.worker.runtime.ObservableValue;
import io.sitemirror.worker.status.ProblemRegistry;
import java.nio.file.Path;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Applies changes of the configuration file to a running worker. An invalid file changes nothing. */
public final class ConfigReloader {
    private static final String INCOMPLETE_PROBLEM = "config_incomplete";

    private record ParsedFile(String yaml, MirrorConfig config) {}

    private final Path file;
    private final String site;
    private final ObservableValue<MirrorConfig> config;
    private final MirrorConfig initialConfig;
    private final ProblemRegistry problems;
    private final ConfigFileWatcher watcher;
    private boolean parsed;
    private @Nullable String appliedYaml;
    private @Nullable ParsedFile pendingFile;

    public ConfigReloader(Path file, String site, ObservableValue<MirrorConfig> config, ProblemRegistry problems) {
        this(file, site, config, problems, System::nanoTime);
    }

    ConfigReloader(
            Path file,
            String site,
            ObservableValue<MirrorConfig> config,
            ProblemRegistry problems,
            LongSupplier nanoClock) {
        watcher = new ConfigFileWatcher(file, nanoClock);
        this.file = file;
        this.site = site;
        this.config = config;
        this.problems = problems;
        initialConfig = config.get();
        reload();
        if (pendingFile != null && pendingFile.config().equals(initialConfig)) {
            applyFile(pendingFile);
        }
    }

    /** Reloads a changed file once two consecutive calls see the same version, so that an editor can finish writing. */
    public void pollFile() {
        if (watcher.pollChange()) {
            pendingFile = null;
            parsed = false;
            problems.clear(INCOMPLETE_PROBLEM, file.toString());
        } else if (!parsed) {
            parsed = true;
            reload();
        }
        if (pendingFile == null) {
            return;
        }
        if (isSafeIfTruncated(pendingFile.config(), config.get())) {
            applyFile(pendingFile);
        } else if (watcher.isComplete()) {
            if (watcher.mayBeContinued()
                    && (appliedYaml == null
                            || ConfigTruncation.lacksAppendableEntry(pendingFile.yaml(), appliedYaml, file))) {
                problems.report(
                        INCOMPLETE_PROBLEM,
                        file.toString(),
                        "The file was written in place and lacks entries of the previous one, so its writer may not have finished. The previous configuration stays in effect.",
                        "If the file is complete, append the line '...' to it, or replace it by renaming.");
                pendingFile = null;
            } else {
                applyFile(pendingFile);
            }
        }
    }

    private void applyFile(ParsedFile parsedFile) {
        appliedYaml = parsedFile.yaml();
        pendingFile = null;
        if (!parsedFile.config().equals(config.get())) {
            config.set(parsedFile.config());
        }
    }

    /** A partly written file can be valid. Returns whether it exports nothing more, and keeps ACLs, overrides and budgets. */
    private static boolean isSafeIfTruncated(MirrorConfig next, MirrorConfig current) {
        return next.topics().isSubsetOf(current.topics())
                && next.groups().isSubsetOf(current.groups())
                && (next.replication().syncAcls() || !current.replication().syncAcls())
                && current.replication()
                        .aclExemptTopics()
                        .containsAll(next.replication().aclExemptTopics())
                && isSubset(next.flows(), current.flows())
                && current.sites().keySet().containsAll(next.sites().keySet())
                && current.lostSites().equals(next.lostSites())
                && next.topics().overrides().equals(current.topics().overrides())
                && deletesNoEarlier(next.replication(), current.replication())
                && next.routes().equals(current.routes())
                && next.links().keySet().containsAll(current.links().keySet());
    }

    private static boolean deletesNoEarlier(ReplicationConfig next, ReplicationConfig current) {
        return next.deletionDelay().compareTo(current.deletionDelay()) >= 0
                && next.peerRetention().compareTo(current.peerRetention()) >= 0
                && next.minFreeDiskPercent() <= current.minFreeDiskPercent();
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

    /** Returns {@code next} with the initial values of the settings that only a restart applies. */
    private MirrorConfig retainStartupSettings(MirrorConfig next) {
        Map<String, SiteConfig> sites = new LinkedHashMap<>(next.sites());
        SiteConfig local = next.getSite(site);
        sites.put(
                MirrorConfig.findSite(site, sites.keySet()),
                new SiteConfig(
                        local.workers(),
                        local.clusterId(),
                        local.allowsEveryone(),
                        local.addressMap(),
                        KafkaProperties.mergeCredentials(
                                initialConfig.getSite(site).kafkaProperties(), local.kafkaProperties())));
        TlsConfig tls = next.tls().enabled() == initialConfig.tls().enabled()
                ? next.tls()
                : config.get().tls();
        return new MirrorConfig(
                Collections.unmodifiableMap(sites),
                next.lostSites(),
                next.links(),
                tls,
                next.flows(),
                next.topics(),
                next.groups(),
                next.replication(),
                next.migration(),
                next.routes(),
                next.acceptedRisks());
    }

    private void reload() {
        try {
            String yaml = ConfigReader.readText(file);
            MirrorConfig fileConfig = ConfigReader.parse(yaml, file, site);
            problems.clear("config_invalid", file.toString());
            MirrorConfig newConfig = retainStartupSettings(fileConfig);
            if (newConfig.equals(fileConfig)) {
                problems.clear("config_needs_restart", file.toString());
            } else {
                problems.report(
                        "config_needs_restart",
                        file.toString(),
                        "tls.enabled or Kafka properties of site " + site
                                + " other than credentials changed; their previous values stay in effect.",
                        "Restart the workers one at a time.");
            }
            pendingFile = new ParsedFile(yaml, newConfig);
        } catch (InvalidConfigException e) {
            problems.report(
                    "config_invalid",
                    file.toString(),
                    Objects.toString(e.getMessage()),
                    "Correct the file. The previous configuration stays in effect.");
        }
    }
}
