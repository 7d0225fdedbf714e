package io.sitemirror.testbed.launcher;

import io.sitemirror.gateway.api.ListenerRole;
import io.sitemirror.testbed.launcher.ProcessTable.Signal;
import io.sitemirror.testbed.shaper.ByteCounts;
import io.sitemirror.testbed.shaper.LinkShape;
import io.sitemirror.testbed.shaper.ShaperClient;
import io.sitemirror.testbed.shaper.TrafficSeries;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.Collectors;

/** Implements faults with signals and shaper requests. It holds no state beyond the testbed's directory. */
final class ProcessTestbed implements Testbed {
    private static final String LINK_OUTAGE = "link-outage";
    private static final String SITE_OUTAGE = "site-outage";

    private final TestbedOptions options;
    private final PortLayout ports;
    private final TestbedDirectory directory;
    private final NodeLauncher launcher;
    private final Runnable onClosed;
    private final ProcessTable processes;
    private final BrokerProgram brokers;
    private final WorkerProgram workers;
    private final ShaperClient shaper;

    ProcessTestbed(PortLayout ports, TestbedDirectory directory, NodeLauncher launcher, Runnable onClosed) {
        this.options = ports.options();
        this.ports = ports;
        this.directory = directory;
        this.launcher = launcher;
        this.onClosed = onClosed;
        this.processes = new ProcessTable(directory);
        this.brokers = new BrokerProgram(options, ports, directory);
        this.workers = new WorkerProgram(options, ports, directory);
        this.shaper = new ShaperClient(ports.getMainPort(Node.SHAPER));
    }

    @Override
    public TestbedOptions getOptions() {
        return options;
    }

    @Override
    public Map<String, String> getBootstrapServers() {
        Map<String, String> serversBySite = new LinkedHashMap<>();
        SITES.forEach(site -> serversBySite.put(site, getBootstrapServers(site)));
        return serversBySite;
    }

    @Override
    public String getBootstrapServers(String site) {
        return brokers.getBootstrapServers(site, site);
    }

    @Override
    public Path getConfigFile() {
        return directory.getConfigFile();
    }

    @Override
    public URI getWorkerHttpUri(String site, int index) {
        return ports.getHttpUri(getNode(Role.WORKER, site, index));
    }

    @Override
    public String getWorkerAddress(String site, int index) {
        return workers.getLinkAddress(getNode(Role.WORKER, site, index));
    }

    @Override
    public Optional<byte[]> fetchWorkerPage(String site, int index, String path) {
        return workers.fetchPage(getNode(Role.WORKER, site, index), path);
    }

    @Override
    public Path getBrokerDataDirectory(String site, int index) {
        return directory.getDataDirectory(getNode(Role.BROKER, site, index));
    }

    @Override
    public Path getWorkerLogFile(String site, int index) {
        return directory.getLogFile(getNode(Role.WORKER, site, index));
    }

    @Override
    public void cutSite(String site) {
        Testbed.requireSite(site);
        shaper.cutEndpoint(site, LINK_OUTAGE);
    }

    @Override
    public void cutDirection(String fromSite, String toSite) {
        requireDirection(fromSite, toSite);
        shaper.cutDirection(fromSite, toSite, LINK_OUTAGE);
    }

    @Override
    public void healSite(String site) {
        Testbed.requireSite(site);
        shaper.healEndpoint(site, LINK_OUTAGE);
    }

    @Override
    public void cutWorker(String site, int index) {
        if (!options.workerIsolation()) {
            throw new IllegalArgumentException("cutting a worker requires a testbed started with --worker-isolation");
        }
        shaper.cutEndpoint(getNode(Role.WORKER, site, index).toString(), LINK_OUTAGE);
    }

    @Override
    public void healWorker(String site, int index) {
        shaper.healEndpoint(getNode(Role.WORKER, site, index).toString(), LINK_OUTAGE);
    }

    @Override
    public LinkShape getLinkShape(String site) {
        return shaper.getShape(ShaperProgram.getLinkName(site));
    }

    @Override
    public void setLinkShape(String site, LinkShape shape) {
        shaper.setShape(ShaperProgram.getLinkName(site), shape);
    }

    @Override
    public void killWorker(String site, int index) {
        processes.stopProcesses(List.of(getNode(Role.WORKER, site, index)), Signal.KILL);
    }

    @Override
    public void stopWorker(String site, int index) {
        Node worker = getNode(Role.WORKER, site, index);
        processes.sendSignal(worker, Signal.CONT);
        processes.stopProcesses(List.of(worker), Signal.TERM);
    }

    @Override
    public void startWorker(String site, int index) {
        Node worker = getNode(Role.WORKER, site, index);
        launcher.startNode(worker);
        launcher.waitUntilListening(List.of(worker));
    }

    @Override
    public void startWorkers(String site) {
        launcher.startNodes(Node.listNodes(options, Role.WORKER, site));
    }

    @Override
    public void upgradeWorker(String site, int index) {
        Node worker = getNode(Role.WORKER, site, index);
        stopWorker(site, index);
        Io.runUnchecked(() -> Files.writeString(directory.getUpgradeMarker(worker), ""));
        launcher.startNodes(List.of(worker));
    }

    @Override
    public void pauseWorker(String site, int index) {
        signalRunningNode(getNode(Role.WORKER, site, index), Signal.STOP);
    }

    @Override
    public void resumeWorker(String site, int index) {
        signalRunningNode(getNode(Role.WORKER, site, index), Signal.CONT);
    }

    @Override
    public void killBroker(String site, int index) {
        processes.stopProcesses(List.of(getNode(Role.BROKER, site, index)), Signal.KILL);
    }

    @Override
    public void stopBroker(String site, int index) {
        processes.stopProcesses(List.of(getNode(Role.BROKER, site, index)), Signal.TERM);
    }

    @Override
    public void startBrokers(String site) {
        launcher.startNodes(Node.listNodes(options, Role.BROKER, site));
    }

    @Override
    public void startBroker(String site, int index) {
        Node broker = getNode(Role.BROKER, site, index);
        launcher.startNode(broker);
        List<Node> controllers = brokers.listControllers(site);
        long activeControllerCount = controllers.stream()
                .flatMap(controller -> processes.findProcess(controller).stream())
                .filter(process -> !process.paused())
                .count();
        if (activeControllerCount > controllers.size() / 2) {
            launcher.waitUntilListening(List.of(broker));
        }
    }

    @Override
    public void pauseBroker(String site, int index) {
        signalRunningNode(getNode(Role.BROKER, site, index), Signal.STOP);
    }

    @Override
    public void resumeBroker(String site, int index) {
        signalRunningNode(getNode(Role.BROKER, site, index), Signal.CONT);
    }

    @Override
    public void wipeBroker(String site, int index) {
        killBroker(site, index);
        Io.deleteTree(directory.getDataDirectory(getNode(Role.BROKER, site, index)));
    }

    @Override
    public void stopSite(String site) {
        List<Node> nodes = listSiteNodes(site);
        shaper.cutEndpoint(site, SITE_OUTAGE);
        processes.stopProcesses(nodes, Signal.KILL);
    }

    @Override
    public void startSite(String site) {
        List<Node> nodes = listSiteNodes(site);
        shaper.healEndpoint(site, SITE_OUTAGE);
        launcher.startNodes(nodes);
    }

    @Override
    public String getGatewayServers(ListenerRole role) {
        return Node.listGateways(options).stream()
                .map(role == ListenerRole.CONSUMERS ? ports::getConsumerPort : ports::getProducerPort)
                .map(PortLayout::formatAddress)
                .collect(Collectors.joining(","));
    }

    @Override
    public URI getGatewayHttpUri(int index) {
        return ports.getHttpUri(getGateway(index));
    }

    @Override
    public void killGateway(int index) {
        processes.stopProcesses(List.of(getGateway(index)), Signal.KILL);
    }

    @Override
    public void startGateway(int index) {
        launcher.startNode(getGateway(index));
        launcher.waitUntilListening(List.of(getGateway(index)));
    }

    @Override
    public void switchRoute(String site, boolean force) {
        GatewayRoute.forTestbed(this).switchTo(site, force);
    }

    @Override
    public void createClassArchives() {
        new ClassArchives(options, directory).createArchives();
    }

    @Override
    public ByteCounts getLinkBytes(String fromSite, String toSite) {
        requireDirection(fromSite, toSite);
        return shaper.getByteCounts(fromSite, toSite);
    }

    @Override
    public TrafficSeries getTrafficSeries(List<String> fromSites, List<String> toSites, long sinceEpochMillis) {
        return shaper.getTrafficSeries(fromSites, toSites, sinceEpochMillis);
    }

    @Override
    public List<ProcessUsage> getProcessUsage() {
        return Node.listAllNodes(options).stream()
                .flatMap(node -> processes.findProcess(node).stream()
                        .map(process -> new ProcessUsage(
                                node.role(),
                                node.site(),
                                node.index(),
                                process.pid(),
                                process.cpuNanos(),
                                process.rssBytes())))
                .toList();
    }

    @Override
    public OptionalInt getMaxBrokerConnectionCount() {
        Set<Integer> brokerPorts = Node.listAllNodes(options).stream()
                .filter(node -> node.role() == Role.BROKER)
                .map(brokers.ports()::getMainPort)
                .collect(Collectors.toSet());
        ConnectionTable connections = Io.callUnchecked(() -> new ConnectionTable(brokerPorts));
        return getProcessUsage().stream()
                .filter(process -> process.role() == Role.WORKER)
                .flatMap(process -> connections.countConnections(process.pid()).stream())
                .mapToInt(Integer::intValue)
                .max();
    }

    @Override
    public void close() {
        // A pending interrupt would abort the wait for the processes' exit.
        boolean interrupted = Thread.interrupted();
        launcher.close();
        onClosed.run();
        if (interrupted) {
            Thread.currentThread().interrupt();
        }
    }

    private Node getNode(Role role, String site, int index) {
        List<Node> nodes = Node.listNodes(options, role, site);
        TestbedOptions.requireRange("index", index, 0, nodes.size() - 1);
        return nodes.get(index);
    }

    private Node getGateway(int index) {
        if (options.gatewayCount() == 0) {
            throw new IllegalArgumentException("the testbed has no gateway; start it with --gateways");
        }
        TestbedOptions.requireRange("index", index, 0, options.gatewayCount() - 1);
        return Node.listGateways(options).get(index);
    }

    private List<Node> listSiteNodes(String site) {
        Testbed.requireSite(site);
        return Node.listAllNodes(options).stream()
                .filter(node -> node.site().equals(site))
                .toList();
    }

    private void signalRunningNode(Node node, Signal signal) {
        if (!processes.sendSignal(node, signal)) {
            throw new IllegalStateException("cannot send SIG" + signal + " to " + node + ", because it is not running");
        }
    }

    private static void requireDirection(String fromSite, String toSite) {
        Testbed.requireSite(fromSite);
        Testbed.requireSite(toSite);
        if (fromSite.equals(toSite)) {
            throw new IllegalArgumentException("a link direction needs two different sites, but both are " + toSite);
        }
    }
}
