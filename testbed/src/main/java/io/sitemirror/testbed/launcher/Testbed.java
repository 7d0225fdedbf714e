package io.sitemirror.testbed.launcher;

import io.sitemirror.gateway.GatewayStatus;
import io.sitemirror.gateway.api.ListenerRole;
import io.sitemirror.testbed.shaper.ByteCounts;
import io.sitemirror.testbed.shaper.LinkShape;
import io.sitemirror.testbed.shaper.TrafficSeries;
import io.sitemirror.worker.status.Json;
import io.sitemirror.worker.status.SiteStatus;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * Three running sites and the faults that can be injected into them. Indexes start at 0. An invalid site or index
 * throws {@link IllegalArgumentException}; a process that fails to start throws {@link IllegalStateException}.
 */
public interface Testbed extends AutoCloseable {
    String NORTH = "north";
    String EAST = "east";
    String HARBOR = "harbor";
    List<String> SITES = List.of(NORTH, EAST, HARBOR);
    /** The route of the testbed's gateways. */
    String ROUTE = "default";

    /** Starts a testbed and returns when it is ready. Its processes end with {@link #close} or with this JVM. */
    static Testbed start(TestbedOptions options) {
        return TestbedLauncher.startTestbed(options, false);
    }

    /** Returns the testbed in {@code directory}, which any process may have started. */
    static Testbed attach(Path directory) {
        return TestbedLauncher.attachTestbed(
                new TestbedDirectory(directory.toAbsolutePath().normalize()));
    }

    static List<String> getOtherSites(String site) {
        return SITES.stream().filter(other -> !other.equals(site)).toList();
    }

    /** Throws unless {@code site} is one of {@link #SITES}. */
    static void requireSite(String site) {
        if (!SITES.contains(site)) {
            throw new IllegalArgumentException("site must be one of " + SITES + ", but is '" + site + "'");
        }
    }

    TestbedOptions getOptions();

    /** Returns each site's unshaped {@code bootstrap.servers}, in the order of {@link #SITES}. */
    Map<String, String> getBootstrapServers();

    /** Returns the unshaped {@code bootstrap.servers} of one site. */
    String getBootstrapServers(String site);

    /** Returns the workers' configuration file, which they reload when it changes. */
    Path getConfigFile();

    /** Returns {@code http://HOST:PORT} of a worker. */
    URI getWorkerHttpUri(String site, int index);

    /** Returns the {@code HOST:PORT} that a worker advertises to other workers. */
    String getWorkerAddress(String site, int index);

    /** Returns the body of a worker's HTTP page, or nothing unless it answers with status 200. */
    Optional<byte[]> fetchWorkerPage(String site, int index, String path);

    /** Returns the site's status if its worker 0 answers. */
    default Optional<SiteStatus> fetchStatus(String site) {
        return fetchWorkerPage(site, 0, "/status")
                .map(body -> Io.callUnchecked(() -> Json.decode(body, SiteStatus.class)));
    }

    Path getBrokerDataDirectory(String site, int index);

    /** Returns the file with the output of all runs of a worker. */
    Path getWorkerLogFile(String site, int index);

    /** Silently drops all traffic between {@code site} and the other sites. */
    void cutSite(String site);

    /** Silently drops traffic in one direction. */
    void cutDirection(String fromSite, String toSite);

    /** Reverts {@link #cutSite} of {@code site} and every {@link #cutDirection} that names it. */
    void healSite(String site);

    /** Silently drops a worker's traffic to its own brokers. Requires {@link TestbedOptions#workerIsolation}. */
    void cutWorker(String site, int index);

    void healWorker(String site, int index);

    /** Returns the shape of Harbor's link for Harbor, and of the North-East link otherwise. */
    LinkShape getLinkShape(String site);

    void setLinkShape(String site, LinkShape shape);

    /** Sends SIGKILL and waits for the exit. */
    void killWorker(String site, int index);

    /** Sends SIGTERM and waits for the exit. */
    void stopWorker(String site, int index);

    /** Starts a worker unless it is running, and waits until it answers HTTP requests. */
    void startWorker(String site, int index);

    /** Starts the site's stopped workers concurrently, and waits until each has an assignment. */
    void startWorkers(String site);

    /** Stops a worker with SIGTERM, starts it from this checkout from now on, and waits for its assignment. */
    void upgradeWorker(String site, int index);

    void pauseWorker(String site, int index);

    void resumeWorker(String site, int index);

    void killBroker(String site, int index);

    /** Sends SIGTERM, which starts a controlled shutdown, and waits for the exit. */
    void stopBroker(String site, int index);

    /** Starts the site's stopped brokers concurrently, and waits until each serves clients. */
    void startBrokers(String site);

    /** Starts a broker unless it is running, and waits until it serves clients if its site has a controller quorum. */
    void startBroker(String site, int index);

    void pauseBroker(String site, int index);

    void resumeBroker(String site, int index);

    /** Kills a broker and deletes its data, so that {@link #startBroker} starts it with an empty disk. */
    void wipeBroker(String site, int index);

    /** Cuts the site's links and sends SIGKILL to all its processes. */
    void stopSite(String site);

    /** Reverts {@link #stopSite} and waits until the site is ready. A {@link #cutSite} stays in effect. */
    void startSite(String site);

    /** Returns the {@code bootstrap.servers} of the gateways' listeners for {@code role}. */
    String getGatewayServers(ListenerRole role);

    /** Returns {@code http://HOST:PORT} of a gateway. */
    URI getGatewayHttpUri(int index);

    /** Returns a gateway's status if it answers. */
    default Optional<GatewayStatus> fetchGatewayStatus(int index) {
        return GatewayRoute.fetchStatus(getGatewayHttpUri(index));
    }

    /** Sends SIGKILL and waits for the exit. */
    void killGateway(int index);

    /** Starts a gateway unless it is running, and waits until it answers HTTP requests. */
    void startGateway(int index);

    /** Runs the command {@code switch} for {@link #ROUTE} in this JVM, and throws {@link IllegalStateException} if it fails. */
    void switchRoute(String site, boolean force);

    /** Archives the classes that this testbed's processes have loaded, also after {@link #close}. Later processes of the small profile then start faster, in any testbed of the checkout. */
    void createClassArchives();

    /** Returns the cumulative bytes that the shaper carried. */
    ByteCounts getLinkBytes(String fromSite, String toSite);

    /**
     * Returns the summed traffic from any of {@code fromSites} to any of {@code toSites} since {@code sinceEpochMillis},
     * or for the last hour if that is shorter.
     */
    TrafficSeries getTrafficSeries(List<String> fromSites, List<String> toSites, long sinceEpochMillis);

    /** Returns the resource use of every running process. */
    List<ProcessUsage> getProcessUsage();

    /** Returns the most connections that any worker has to one broker, or nothing if there are none or the system is not Linux. */
    OptionalInt getMaxBrokerConnectionCount();

    /** Kills all processes and deletes the brokers' data. Logs and configuration files remain. */
    @Override
    void close();
}
