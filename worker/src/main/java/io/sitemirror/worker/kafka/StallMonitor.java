package io.sitemirror.worker.kafka;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.KafkaClient;
import org.apache.kafka.common.Node;

/**
 * Ends requests to a frozen broker as soon as the cluster has replaced it, instead of at their timeout.
 *
 * <p>While a connection is silent, the metadata is refreshed, and the connections to brokers that it no longer lists are
 * closed. A metadata request can itself go to the frozen broker, so it has a short timeout that doubles with each expiry.
 */
final class StallMonitor {
    static final long CHECK_INTERVAL_MS = 500;
    private static final long MIN_STALL_MS = 1_000;

    private static final class PendingRequests {
        int count;
        int unsentCount;
        long progressMs;
    }

    private final Map<String, PendingRequests> requestsByConnection = new HashMap<>();
    private final KafkaClient client;
    private final TopicMetadata metadata;
    private long lastCheckMs;
    private long metadataProgressMs;
    private long metadataTimeoutMs = MIN_STALL_MS;
    private int metadataVersion = -1;

    StallMonitor(KafkaClient client, TopicMetadata metadata) {
        this.client = client;
        this.metadata = metadata;
    }

    void onRequestQueued(String connectionId, long nowMs) {
        PendingRequests requests = getRequests(connectionId);
        requests.unsentCount++;
        if (requests.count++ == 0) {
            requests.progressMs = nowMs;
        }
    }

    /** Records that a queued request was sent, or has failed without being sent. */
    void onRequestDequeued(String connectionId) {
        getRequests(connectionId).unsentCount--;
    }

    void onRequestEnded(String connectionId, long nowMs) {
        PendingRequests requests = getRequests(connectionId);
        requests.count--;
        requests.progressMs = nowMs;
    }

    void checkConnections(long nowMs) {
        boolean checkDue = Math.abs(nowMs - lastCheckMs) >= CHECK_INTERVAL_MS;
        if (!checkDue && metadata.updateVersion() == metadataVersion) {
            return;
        }
        lastCheckMs = checkDue ? nowMs : lastCheckMs;
        List<String> stalledConnections = requestsByConnection.entrySet().stream()
                .filter(entry -> entry.getValue().count > 0 && nowMs - entry.getValue().progressMs >= MIN_STALL_MS)
                .map(Map.Entry::getKey)
                .toList();
        checkMetadataRequest(nowMs);
        for (String connectionId : stalledConnections) {
            if (checkDue) {
                metadata.requestUpdate(true);
            }
            int brokerId = Integer.parseInt(connectionId);
            // Bootstrap addresses have negative IDs.
            if (brokerId >= 0 && metadata.fetch().nodeById(brokerId) == null) {
                client.disconnect(connectionId);
            }
        }
    }

    private void checkMetadataRequest(long nowMs) {
        if (metadata.updateVersion() != metadataVersion || !metadata.updateRequested()) {
            metadataVersion = metadata.updateVersion();
            metadataProgressMs = nowMs;
            metadataTimeoutMs = MIN_STALL_MS;
        } else if (metadata.timeToAllowUpdate(nowMs) > 0) {
            metadataProgressMs = nowMs;
        } else if (nowMs - metadataProgressMs > metadataTimeoutMs
                && metadata.fetch().nodes().size() > 1) {
            for (Node broker : metadata.fetch().nodes()) {
                PendingRequests requests = getRequests(broker.idString());
                // The client's own requests are Metadata and, on a new connection, ApiVersions.
                if (client.inFlightRequestCount(broker.idString()) > requests.count - requests.unsentCount) {
                    client.disconnect(broker.idString());
                    metadataProgressMs = nowMs;
                    metadataTimeoutMs *= 2;
                }
            }
        }
    }

    private PendingRequests getRequests(String connectionId) {
        return requestsByConnection.computeIfAbsent(connectionId, unused -> new PendingRequests());
    }
}
