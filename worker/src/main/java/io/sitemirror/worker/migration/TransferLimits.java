package io.sitemirror.worker.migration;

import io.sitemirror.worker.kafka.produce.BatchSizes;
import io.sitemirror.worker.topic.CopyConfigs;
import io.sitemirror.worker.topic.CopyRequirements;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.reconcile.PeerAdopter;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.TopicConfig;

/**
 * What a reserved copy with {@code configs} accepts. Its origin may have accepted the adopted records under other configs. A page is
 * checked before it is sent, because a rejection would leave the page's earlier records as aborted duplicates.
 */
record TransferLimits(PeerAdopter.Candidate candidate, Map<String, String> configs) {
    private static final int MAX_BATCH_SIZE = 128 << 10;

    /** The reconciler must alter the copy's configs before the transfer continues. */
    static final class UnmetRequirementException extends IOException {
        private static final long serialVersionUID = 1;

        UnmetRequirementException(String message) {
            super(message);
        }
    }

    /** Returns the producer's {@code batch.size}, which is only an estimate for compressed batches. */
    int getBatchSize() {
        return Math.min(MAX_BATCH_SIZE, getSizeLimit() / 2);
    }

    /** Passes the needs of {@code records} to {@code requirements}, and throws unless the copy already meets them. */
    void checkRecords(List<ProducerRecord<byte[], byte[]>> records, String codec, CopyRequirements requirements)
            throws UnmetRequirementException {
        int sizeLimit = getSizeLimit();
        int rejectedSize = records.stream()
                .filter(record -> BatchSizes.computeBatchSize(record, "none") > sizeLimit / 2)
                .mapToInt(record -> BatchSizes.computeBatchSize(record, codec))
                .filter(size -> size > sizeLimit)
                .max()
                .orElse(0);
        boolean hasKeylessRecord = records.stream().anyMatch(record -> record.key() == null);
        boolean compacted = OriginTopic.isCompactionPolicy(configs.getOrDefault(TopicConfig.CLEANUP_POLICY_CONFIG, ""));
        // This also extends a suspension.
        if (hasKeylessRecord && (compacted || candidate.origin().isCompacted())) {
            requirements.requireKeylessRecords(candidate.name());
        }
        if (rejectedSize > 0) {
            requirements.requireBatchSize(candidate.name(), rejectedSize);
            throw new UnmetRequirementException("A record of " + rejectedSize
                    + " bytes waits until the copy's limit of " + sizeLimit + " bytes is raised");
        }
        if (hasKeylessRecord && compacted) {
            throw new UnmetRequirementException(
                    "A record without a key waits until the copy's compaction is suspended");
        }
    }

    private int getSizeLimit() {
        return (int) Math.min(CopyConfigs.getMaxMessageBytes(configs), CopyConfigs.getSegmentBytes(configs));
    }
}
