package io.sitemirror.testbed.launcher;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A broker or a dedicated controller that listens on all interfaces and advertises its host in the inventory. */
record HostServerProgram(TestbedOptions options, HostInventory inventory, TestbedDirectory directory)
        implements NodeProgram {
    /** A broker's node ID is its index, so controllers are numbered from here. */
    private static final int FIRST_CONTROLLER_ID = 100_000;

    @Override
    public JavaCommand prepareCommand(Node node) {
        boolean controller = node.role() == Role.CONTROLLER;
        List<String> controllers = inventory.listAddresses(node.site(), Role.CONTROLLER);
        String voters = IntStream.range(0, controllers.size())
                .mapToObj(index -> (FIRST_CONTROLLER_ID + index) + "@" + controllers.get(index))
                .collect(Collectors.joining(","));
        String listenerPrefix = controller ? "CONTROLLER://" : "LOCAL://";
        String address = inventory.getAddress(node);
        return BrokerProgram.prepareServer(
                options,
                directory,
                node,
                voters,
                Map.ofEntries(
                        Map.entry("node.id", controller ? FIRST_CONTROLLER_ID + node.index() : node.index()),
                        Map.entry("process.roles", controller ? "controller" : "broker"),
                        Map.entry("controller.quorum.voters", voters),
                        Map.entry("listeners", listenerPrefix + address.substring(address.indexOf(':'))),
                        Map.entry("advertised.listeners", listenerPrefix + address)));
    }
}
