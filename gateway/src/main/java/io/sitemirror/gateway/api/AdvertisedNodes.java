package io.sitemirror.gateway.api;

import io.sitemirror.gateway.numbering.VirtualNodes;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;

/**
 * The nodes that one listener names in its responses. None is ever removed, because librdkafka can forget a partition's
 * new leader while it removes the former one. Thread-safe.
 */
public final class AdvertisedNodes {
    private final Set<Integer> nodeIds = new ConcurrentSkipListSet<>(Set.of(VirtualNodes.BOOTSTRAP_NODE_ID));
    private final VirtualNodes numbering;

    public AdvertisedNodes(VirtualNodes numbering) {
        this.numbering = numbering;
    }

    public VirtualNodes getNumbering() {
        return numbering;
    }

    /** Returns the node ID of a broker, which is advertised from now on. */
    int addBroker(int slot, int brokerId) {
        int nodeId = numbering.toNodeId(slot, brokerId);
        if (nodeId >= 0) {
            nodeIds.add(nodeId);
        }
        return nodeId;
    }

    List<MetadataResponseBroker> listNodes() {
        return nodeIds.stream()
                .map(nodeId -> new MetadataResponseBroker()
                        .setNodeId(numbering.getAdvertisedId(nodeId))
                        .setHost(numbering.advertisedAddress().host())
                        .setPort(numbering.getAdvertisedPort(nodeId)))
                .toList();
    }
}
