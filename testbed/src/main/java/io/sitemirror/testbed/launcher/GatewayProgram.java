package io.sitemirror.testbed.launcher;

import io.sitemirror.gateway.GatewayMain;
import java.util.ArrayList;
import java.util.List;

/** A gateway of the route {@link Testbed#ROUTE}. It belongs to no site, and reaches all sites without the shaper. */
record GatewayProgram(TestbedOptions options, PortLayout ports, TestbedDirectory directory) implements NodeProgram {
    @Override
    public JavaCommand prepareCommand(Node node) {
        List<String> jvmOptions =
                new ArrayList<>(List.of("@" + Classpaths.resolveInCheckout("bin/gateway.jvm-options")));
        if (options.jvmProfile() == JvmProfile.SMALL) {
            jvmOptions.addAll(JavaCommand.FAST_START_OPTIONS);
            jvmOptions.add("-XX:-UseG1GC");
        }
        return new JavaCommand(
                jvmOptions,
                Classpaths.getGatewayClasspath(),
                GatewayMain.class.getName(),
                List.of(
                        "gateway",
                        "--config=" + directory.getConfigFile(),
                        "--route=" + Testbed.ROUTE,
                        "--consumers=" + PortLayout.formatAddress(ports.getConsumerPort(node)),
                        "--producers=" + PortLayout.formatAddress(ports.getProducerPort(node)),
                        "--nodes-per-site=" + options.brokerCount(),
                        "--threads=2",
                        "--http=" + PortLayout.formatAddress(ports.getMainPort(node))));
    }

    @Override
    public boolean isReady(Node node) {
        return Io.fetchPage(ports.getHttpUri(node).resolve("/ready")).isPresent();
    }
}
