package io.sitemirror.gateway.site;

import io.sitemirror.gateway.log.Provenance;
import org.apache.kafka.common.TopicIdPartition;

/** Creates the provenance of each new log. */
@FunctionalInterface
public interface ProvenanceFactory {
    Provenance createProvenance(TopicIdPartition partition, int leaderEpoch);
}
