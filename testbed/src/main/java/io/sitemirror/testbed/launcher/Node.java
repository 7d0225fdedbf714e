package io.sitemirror.testbed.launcher;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/** The identity of a testbed process, which is constant across its restarts. */
record Node(Role role, String site, int index) {
    static final Node SHAPER = new Node(Role.SHAPER, "", 0);

    /** Lists the nodes of one role at one site. */
    static List<Node> listNodes(TestbedOptions options, Role role, String site) {
        Testbed.requireSite(site);
        int nodeCount = switch (role) {
            case BROKER -> options.getBrokerCount(site);
            case WORKER -> options.workerCount();
            case CHECKPOINT_WORKER -> options.replicator().isMirrorMaker() && options.checkpointTaskCount() > 0 ? 1 : 0;
            case CONTROLLER, SHAPER, GATEWAY -> 0;
        };
        return IntStream.range(0, nodeCount)
                .mapToObj(index -> new Node(role, site, index))
                .toList();
    }

    static List<Node> listAllNodes(TestbedOptions options) {
        List<Node> nodes = new ArrayList<>(List.of(SHAPER));
        for (Role role : Role.values()) {
            Testbed.SITES.forEach(site -> nodes.addAll(listNodes(options, role, site)));
        }
        nodes.addAll(listGateways(options));
        return nodes;
    }

    /** Gateways belong to no site. */
    static List<Node> listGateways(TestbedOptions options) {
        return IntStream.range(0, options.gatewayCount())
                .mapToObj(index -> new Node(Role.GATEWAY, "", index))
                .toList();
    }

    List<String> getRemoteSites() {
        return Testbed.getOtherSites(site);
    }

    @Override
    public String toString() {
        String roleName = role.name().toLowerCase(Locale.ROOT).replace('_', '-');
        return role == Role.SHAPER ? roleName : (site.isEmpty() ? "" : site + "-") + roleName + "-" + index;
    }
}
