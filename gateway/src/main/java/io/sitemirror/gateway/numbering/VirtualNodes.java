package io.sitemirror.gateway.numbering;

import io.sitemirror.worker.config.HostPort;

/**
 * Gives each broker of each site a node ID and a port. Both follow from the broker ID alone, so gateways can share one
 * advertised address. Node {@link #BOOTSTRAP_NODE_ID} stands for any broker, and leads the placeholder partitions.
 *
 * @param advertisedAddress the address for {@code bootstrap.servers}, which the ports of the nodes follow
 * @param nodesPerSite the broker IDs of a site must differ modulo this number
 */
public record VirtualNodes(HostPort advertisedAddress, int nodesPerSite) {
    public static final int BOOTSTRAP_NODE_ID = 0;

    /** Exceeds the number of ports. */
    private static final int MAX_NODE_COUNT = 100_000;

    /** Keeps the IDs below 2^30, because a Java client gives its coordinator the maximum minus the ID. */
    private static final int ADDRESS_HASH_COUNT = 10_007;

    public VirtualNodes {
        if (nodesPerSite < 1) {
            throw new IllegalArgumentException("nodesPerSite must be positive, but is " + nodesPerSite);
        }
    }

    /** Returns -1 for the {@code brokerId} -1, which means no broker. */
    public int toNodeId(int slot, int brokerId) {
        return brokerId < 0 ? -1 : 1 + slot * nodesPerSite + brokerId % nodesPerSite;
    }

    /** Returns -1 for the bootstrap node. */
    public int getSlot(int nodeId) {
        return Math.floorDiv(nodeId - 1, nodesPerSite);
    }

    /** Returns the number of node IDs, including the bootstrap node. */
    public int countNodes(int siteCount) {
        return 1 + siteCount * nodesPerSite;
    }

    /**
     * Returns a node's distance from the first port. That one is only for {@code bootstrap.servers}: librdkafka 2.0 forgets a
     * bootstrap address that is also a node's once another gateway has advertised that node.
     */
    public static int getPortIndex(int nodeId) {
        return 1 + nodeId;
    }

    public int getAdvertisedPort(int nodeId) {
        return advertisedAddress.port() + getPortIndex(nodeId);
    }

    /**
     * Returns the ID that clients see, or -1 for no node. It differs between advertised addresses, because librdkafka 2.0
     * keeps its coordinator's address until the ID changes, also after that gateway has ended.
     */
    public int getAdvertisedId(int nodeId) {
        return nodeId < 0
                ? -1
                : Math.floorMod(advertisedAddress.toString().hashCode(), ADDRESS_HASH_COUNT) * MAX_NODE_COUNT + nodeId;
    }
}
