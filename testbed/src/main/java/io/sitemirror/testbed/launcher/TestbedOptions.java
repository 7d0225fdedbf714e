package io.sitemirror.testbed.launcher;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Everything that determines a testbed. {@link Builder} documents the fields. */
public record TestbedOptions(
        Path directory,
        int brokerCount,
        List<String> singleBrokerSites,
        int workerCount,
        long budgetBitsPerSecond,
        int basePort,
        Replicator replicator,
        JvmProfile jvmProfile,
        Map<String, String> brokerVersions,
        Map<String, String> brokerProperties,
        String workerYaml,
        @Nullable Path workerBuild,
        Map<Role, List<String>> jvmOptions,
        boolean workerIsolation,
        Map<String, String> mirrorMakerProperties,
        int checkpointTaskCount,
        int gatewayCount,
        boolean automaticSwitch,
        @Nullable String producerTopics) {
    public static final String CURRENT_BROKER_VERSION = "4.4.0";
    public static final String OLDEST_BROKER_VERSION = "3.9.1";
    /** Kafka's default maps two sparse 10 MiB files per partition, which stalls a broker with thousands of partitions. */
    public static final String SMALL_INDEX_BYTES = "65536";

    private static final int MAX_NODE_COUNT = 9;

    public TestbedOptions {
        requireRange("brokers", brokerCount, 1, MAX_NODE_COUNT);
        requireRange("workers", workerCount, 1, MAX_NODE_COUNT);
        requireRange("mm2-checkpoint-tasks", checkpointTaskCount, 0, 4096);
        requireRange("gateways", gatewayCount, 0, MAX_NODE_COUNT);
        if (gatewayCount > 0 && (replicator != Replicator.SITEMIRROR || workerBuild != null)) {
            throw new IllegalArgumentException(
                    "gateways need the replicator sitemirror, and the workers of this checkout");
        }
        if (basePort != 0) {
            requireRange("base-port", basePort, 1024, 65_000);
        }
        brokerVersions.forEach((site, version) -> {
            Testbed.requireSite(site);
            if (!version.matches("\\d+\\.\\d+\\.\\d+")) {
                throw new IllegalArgumentException("broker version must have the form 3.9.1, but is '" + version + "'");
            }
        });
        if (workerIsolation && replicator.isMirrorMaker()) {
            throw new IllegalArgumentException("worker-isolation is not available with replicator " + replicator);
        }
        singleBrokerSites = Objects.requireNonNullElse(singleBrokerSites, List.of());
        directory = directory.toAbsolutePath().normalize();
    }

    public static Builder builder(Path directory) {
        return new Builder(directory);
    }

    public String getBrokerVersion(String site) {
        return brokerVersions.getOrDefault(site, CURRENT_BROKER_VERSION);
    }

    public int getBrokerCount(String site) {
        return singleBrokerSites.contains(site) ? 1 : brokerCount;
    }

    /** Returns the brokers' default replication factor, which is also the number of controllers. */
    public int getReplicationFactor(String site) {
        return getBrokerCount(site) >= 3 ? 3 : 1;
    }

    static void requireRange(String name, int value, int minimum, int maximum) {
        if (value < minimum || value > maximum) {
            throw new IllegalArgumentException(
                    name + " must be between " + minimum + " and " + maximum + ", but is " + value);
        }
    }

    /** Defaults: one broker and two SiteMirror workers per site, a 400 Mbit/s budget, free ports and small JVMs. */
    public static final class Builder {
        private final Path directory;
        private final Map<String, String> brokerVersions = new HashMap<>();
        private final Map<String, String> brokerProperties = new HashMap<>();
        private final Map<Role, List<String>> jvmOptions = new EnumMap<>(Role.class);
        private final Map<String, String> mirrorMakerProperties = new HashMap<>();
        private int brokerCount = 1;
        private List<String> singleBrokerSites = List.of();
        private int workerCount = 2;
        private long budgetBitsPerSecond = 400_000_000;
        private int basePort;
        private int gatewayCount;
        private boolean automaticSwitch;
        private @Nullable String producerTopics;
        private boolean workerIsolation;
        private Replicator replicator = Replicator.SITEMIRROR;
        private JvmProfile jvmProfile = JvmProfile.SMALL;
        private String workerYaml = "";
        private @Nullable Path workerBuild;
        private int checkpointTaskCount = 8;

        private Builder(Path directory) {
            this.directory = directory;
        }

        /** Brokers per site. */
        public Builder brokerCount(int count) {
            brokerCount = count;
            return this;
        }

        /** Sites that have one broker regardless of {@link #brokerCount}. */
        public Builder singleBrokerSites(String... sites) {
            singleBrokerSites = List.of(sites);
            return this;
        }

        /** Workers per site. */
        public Builder workerCount(int count) {
            workerCount = count;
            return this;
        }

        /** Gateways of the route {@link Testbed#ROUTE}, which starts at North. */
        public Builder gatewayCount(int count) {
            gatewayCount = count;
            return this;
        }

        /** Whether the workers move that route when its site fails. */
        public Builder automaticSwitch(boolean enabled) {
            automaticSwitch = enabled;
            return this;
        }

        /** The pattern of the topics that workers prepare for that route, instead of all. */
        public Builder producerTopics(String pattern) {
            producerTopics = pattern;
            return this;
        }

        /** SiteMirror's budget for Harbor's link, or 0 for none. The shaper does not enforce it. */
        public Builder budgetBitsPerSecond(long budget) {
            budgetBitsPerSecond = budget;
            return this;
        }

        /** The first of the consecutive ports to use, or 0 to find free ones. */
        public Builder basePort(int port) {
            basePort = port;
            return this;
        }

        public Builder replicator(Replicator value) {
            replicator = value;
            return this;
        }

        public Builder jvmProfile(JvmProfile profile) {
            jvmProfile = profile;
            return this;
        }

        public Builder brokerVersion(String site, String version) {
            brokerVersions.put(site, version);
            return this;
        }

        /** Overrides a property of every broker. */
        public Builder brokerProperty(String name, String value) {
            brokerProperties.put(name, value);
            return this;
        }

        /** YAML that is merged, recursively, into the generated {@code sitemirror.yaml}. */
        public Builder workerYaml(String yaml) {
            workerYaml = yaml;
            return this;
        }

        /** Runs the workers of another built checkout, until {@link Testbed#upgradeWorker}. */
        public Builder workerBuild(Path checkout) {
            if (!Files.isDirectory(checkout.resolve("worker/target/lib"))) {
                throw new IllegalArgumentException("worker-build " + checkout
                        + " has no worker/target/lib; build it with 'bin/sitemirror --version'");
            }
            workerBuild = checkout.toAbsolutePath().normalize();
            return this;
        }

        /** Appends a JVM option. The working directory of each process is its own subdirectory. */
        public Builder jvmOption(Role role, String option) {
            jvmOptions.computeIfAbsent(role, unused -> new ArrayList<>()).add(option);
            return this;
        }

        /** {@code tasks.max} of each of MirrorMaker 2's six checkpoint connectors, or 0 to run none. */
        public Builder checkpointTaskCount(int count) {
            checkpointTaskCount = count;
            return this;
        }

        /**
         * Routes each worker's broker connections through the shaper, which enables {@link Testbed#cutWorker}. It is off by
         * default because it adds a proxy to every local request and needs Linux; see journal/link-shaper.md.
         */
        public Builder workerIsolation(boolean enabled) {
            workerIsolation = enabled;
            return this;
        }

        /** Overrides a property of MirrorMaker 2's workers and checkpoint connectors. */
        public Builder mirrorMakerProperty(String name, String value) {
            mirrorMakerProperties.put(name, value);
            return this;
        }

        public TestbedOptions build() {
            return new TestbedOptions(
                    directory,
                    brokerCount,
                    singleBrokerSites,
                    workerCount,
                    budgetBitsPerSecond,
                    basePort,
                    replicator,
                    jvmProfile,
                    Map.copyOf(brokerVersions),
                    Map.copyOf(brokerProperties),
                    workerYaml,
                    workerBuild,
                    Map.copyOf(jvmOptions),
                    workerIsolation,
                    Map.copyOf(mirrorMakerProperties),
                    checkpointTaskCount,
                    gatewayCount,
                    automaticSwitch,
                    producerTopics);
        }
    }
}
