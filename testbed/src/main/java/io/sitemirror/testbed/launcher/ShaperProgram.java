package io.sitemirror.testbed.launcher;

import io.sitemirror.testbed.shaper.LinkShape;
import io.sitemirror.testbed.shaper.ShaperConfig;
import io.sitemirror.testbed.shaper.ShaperConfig.Route;
import io.sitemirror.testbed.shaper.ShaperMain;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The shaper, with a route for every connection that can cross a link. */
record ShaperProgram(TestbedOptions options, PortLayout ports, TestbedDirectory directory) implements NodeProgram {
    private static final LinkShape HARBOR_SHAPE = new LinkShape(90_000, 1_000_000_000, 0, 0);
    private static final LinkShape NORTH_EAST_SHAPE = new LinkShape(2_000, 0, 0, 0);
    private static final String LOCAL_BROKERS = "local-brokers";

    static String getLinkName(String site) {
        Testbed.requireSite(site);
        return site.equals(Testbed.HARBOR) ? Testbed.HARBOR : Testbed.NORTH;
    }

    /**
     * Returns the address at which the shaper accepts the broker connections of {@code worker}. Brokers advertise {@code
     * localhost} and each worker resolves that name to its own address, so all workers still share one configuration file.
     */
    static String getBrokerProxyHost(Node worker) {
        return "127.0.0." + (10 + worker.index());
    }

    @Override
    public JavaCommand prepareCommand(Node node) {
        Map<String, LinkShape> links =
                new HashMap<>(Map.of(Testbed.HARBOR, HARBOR_SHAPE, Testbed.NORTH, NORTH_EAST_SHAPE));
        List<Route> routes = new ArrayList<>();
        Testbed.SITES.forEach(site -> addRoutesFromRemoteSites(routes, site));
        if (options.workerIsolation()) {
            links.put(LOCAL_BROKERS, new LinkShape(0, 0, 0, 0));
            Testbed.SITES.forEach(site -> addRoutesToLocalBrokers(routes, site));
        }
        Path configFile = directory.getNodeDirectory(node).resolve("shaper.json");
        TestbedDirectory.writeJson(
                configFile, new ShaperConfig(ports.getMainPort(node), links, Testbed.HARBOR, routes));
        // A small young generation keeps each collection pause near one millisecond.
        List<String> jvmOptions = new ArrayList<>(List.of(
                "-XX:+UseSerialGC",
                "-Xms64m",
                "-Xmn16m",
                "-Xmx512m",
                "-XX:MetaspaceSize=128m",
                "-XX:MaxDirectMemorySize=2g",
                "-Dio.netty.leakDetection.level=disabled",
                "-Dsun.net.httpserver.nodelay=true",
                "--enable-native-access=ALL-UNNAMED"));
        if (options.jvmProfile() == JvmProfile.SMALL) {
            jvmOptions.addAll(JavaCommand.FAST_START_OPTIONS);
        } else {
            // A real link does not wait for a CPU. Netty gives its event loops the highest priority, which this applies
            // where the process may lower its nice value.
            jvmOptions.addAll(List.of("-XX:ThreadPriorityPolicy=1", "-XX:-PrintWarnings"));
        }
        return new JavaCommand(
                jvmOptions,
                Classpaths.getTestbedClasspath(),
                ShaperMain.class.getName(),
                List.of(configFile.toString()));
    }

    private void addRoutesFromRemoteSites(List<Route> routes, String site) {
        boolean toBrokers = options.replicator().isMirrorMaker();
        for (Node target : Node.listNodes(options, toBrokers ? Role.BROKER : Role.WORKER, site)) {
            for (String remoteSite : target.getRemoteSites()) {
                routes.add(new Route(
                        getLinkName(site.equals(Testbed.HARBOR) ? site : remoteSite),
                        remoteSite,
                        site,
                        ShaperConfig.LOOPBACK,
                        ports.getProxyPort(target, remoteSite),
                        toBrokers ? ports.getRemoteListenerPort(target, remoteSite) : ports.getPeerPort(target)));
            }
        }
    }

    private void addRoutesToLocalBrokers(List<Route> routes, String site) {
        for (Node worker : Node.listNodes(options, Role.WORKER, site)) {
            for (Node broker : Node.listNodes(options, Role.BROKER, site)) {
                int port = ports.getMainPort(broker);
                routes.add(new Route(
                        LOCAL_BROKERS, worker.toString(), LOCAL_BROKERS, getBrokerProxyHost(worker), port, port));
            }
        }
    }
}
