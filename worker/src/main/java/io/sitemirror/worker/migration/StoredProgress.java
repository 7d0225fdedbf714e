package io.sitemirror.worker.migration;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import io.sitemirror.worker.config.MirrorMakerConnector;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * The source offsets of one MirrorMaker 2 flow, built from the records of Kafka Connect's offset topic. A key is
 * {@code [connector name, {"cluster", "topic", "partition"}]}, and a value names the last copied offset.
 */
final class StoredProgress {
    private static final ObjectMapper JSON = new ObjectMapper();

    private final Map<TopicPartition, Long> nextOffsets = new HashMap<>();
    private final String originSite;
    private final String connectorName;

    StoredProgress(String originSite, String connectorName) {
        this.connectorName = connectorName;
        this.originSite = originSite;
    }

    /** Applies the next record. A tombstone or an unreadable value removes the partition's progress. */
    void applyRecord(byte @Nullable [] key, byte @Nullable [] value) {
        JsonNode keyNode = parseJson(key);
        JsonNode source = keyNode.path(1);
        if (!keyNode.path(0).asText().equals(connectorName)
                || !source.path("cluster").asText().equals(originSite)
                || !source.path("partition").isInt()) {
            return;
        }
        TopicPartition partition = new TopicPartition(
                source.path("topic").asText(), source.path("partition").intValue());
        JsonNode offset = parseJson(value).path("offset");
        if (offset.isIntegralNumber() && offset.longValue() >= 0) {
            nextOffsets.put(partition, offset.longValue() + 1);
        } else {
            nextOffsets.remove(partition);
        }
    }

    /** Returns the first origin offset that is not known to be copied, or null without progress. */
    @Nullable
    Long findNextOffset(TopicPartition originPartition) {
        return nextOffsets.get(originPartition);
    }

    /** Returns the record that makes the flow resume at {@code nextOffset}. Kafka Connect compares the bytes of keys, so their order of fields is fixed. */
    static ProducerRecord<byte[], byte[]> createRecord(
            MirrorMakerConnector connector, TopicPartition originPartition, long nextOffset) {
        ArrayNode key = JSON.createArrayNode().add(connector.name());
        key.addObject()
                .put("cluster", connector.from())
                .put("partition", originPartition.partition())
                .put("topic", originPartition.topic());
        byte[] value =
                JSON.createObjectNode().put("offset", nextOffset - 1).toString().getBytes(UTF_8);
        return new ProducerRecord<>(connector.offsetTopic(), key.toString().getBytes(UTF_8), value);
    }

    private static JsonNode parseJson(byte @Nullable [] bytes) {
        try {
            return bytes == null ? MissingNode.getInstance() : JSON.readTree(bytes);
        } catch (IOException e) {
            return MissingNode.getInstance();
        }
    }
}
