package io.sitemirror.testbed.launcher;

import java.nio.file.Files;
import java.util.List;
import java.util.stream.Collectors;

/** Creates a testbed in a directory. A failed start leaves only logs and configuration files. */
final class TestbedLauncher {
    private TestbedLauncher() {}

    /** Starts a testbed, which outlives this JVM only if {@code detached} is set and the start succeeds. */
    static Testbed startTestbed(TestbedOptions options, boolean detached) {
        TestbedDirectory directory = new TestbedDirectory(options.directory());
        return Io.callLocked(directory.getLockFile(), () -> {
            if (directory.holdsTestbed()
                    && !Testbed.attach(directory.root()).getProcessUsage().isEmpty()) {
                throw new IllegalArgumentException("a testbed is running in " + directory.root()
                        + "; stop it with 'testbed down --dir " + directory.root() + "'");
            }
            try (PortReservation reservation = PortReservation.reservePorts(options)) {
                PortLayout ports = new PortLayout(options, reservation.basePort());
                directory.initialize(ports);
                return startProcesses(ports, directory, detached);
            }
        });
    }

    private static Testbed startProcesses(PortLayout ports, TestbedDirectory directory, boolean detached) {
        NodeLauncher launcher = new NodeLauncher(ports, directory);
        OwnerWatchdog watchdog = new OwnerWatchdog(directory.root(), launcher::close);
        Testbed testbed = new ProcessTestbed(ports, directory, launcher, watchdog::release);
        try {
            new WorkerProgram(ports.options(), ports, directory).writeSharedFiles();
            launcher.startNodes(Node.listAllNodes(ports.options()));
            List<Node> gateways = Node.listGateways(ports.options());
            if (!gateways.isEmpty()) {
                String addresses = "consumers=" + PortLayout.formatAddress(ports.getConsumerPort(gateways.get(0)))
                        + ",producers=" + PortLayout.formatAddress(ports.getProducerPort(gateways.get(0))) + "\n";
                Io.runUnchecked(() -> Files.writeString(directory.getGatewaysFile(), addresses));
            }
            String sites = Testbed.SITES.stream()
                    .map(site ->
                            site + "=" + PortLayout.formatAddress(ports.getMainPort(new Node(Role.BROKER, site, 0))))
                    .collect(Collectors.joining(",", "", "\n"));
            Io.runUnchecked(() -> Files.writeString(directory.getSitesFile(), sites));
        } catch (RuntimeException e) {
            testbed.close();
            throw e;
        }
        if (detached) {
            watchdog.release();
        }
        return testbed;
    }

    static Testbed attachTestbed(TestbedDirectory directory) {
        PortLayout ports = directory.readPortLayout();
        return new ProcessTestbed(ports, directory, new NodeLauncher(ports, directory), () -> {});
    }
}
