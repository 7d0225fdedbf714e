package io.sitemirror.worker.kafka;

import java.util.Set;
import org.apache.kafka.common.Node;
import org.jspecify.annotations.Nullable;

/**
 * What the {@link ClusterMetadataService} tells a worker's event loops.
 *
 * @param brokerIds the brokers that the controller has not fenced
 * @param preferredBroker receives the requests that any broker can answer; null while no broker responds
 */
record ClusterView(Set<Integer> brokerIds, @Nullable Node preferredBroker) {
    static final ClusterView UNKNOWN = new ClusterView(Set.of(), null);
}
