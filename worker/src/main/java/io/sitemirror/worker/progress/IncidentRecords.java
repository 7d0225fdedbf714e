package io.sitemirror.worker.progress;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.fetch.BrokerRangeReader;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.fetch.RangeReader;
import io.sitemirror.worker.kafka.produce.ProduceBatch;
import io.sitemirror.worker.status.Incident;
import io.sitemirror.worker.status.IncidentLedger;
import io.sitemirror.worker.status.Json;
import io.sitemirror.worker.topic.TopicNames;
import io.sitemirror.worker.topic.admin.TopicAdmin;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.apache.commons.lang3.ObjectUtils;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.serialization.StringSerializer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The format of the incident topic. Incidents and acknowledgements have separate keys, so neither can overwrite what
 * the other's writer has not seen.
 */
public final class IncidentRecords {
    public static final TopicPartition PARTITION = new TopicPartition(TopicNames.INTERNAL_PREFIX + "incidents", 0);

    private static final Logger LOG = LoggerFactory.getLogger(IncidentRecords.class);
    private static final String INCIDENT_PREFIX = "v1/incident/";
    private static final String ACKNOWLEDGEMENT_PREFIX = "v1/acknowledged/";

    private IncidentRecords() {}

    /** Reads the unacknowledged incidents. */
    public static List<Incident> readOpenIncidents(KafkaClients clients) {
        IncidentLedger ledger = new IncidentLedger();
        try (RangeReader reader = new BrokerRangeReader(clients, IsolationLevel.READ_UNCOMMITTED)) {
            reader.readRanges(reader.getLogRanges(List.of(PARTITION)), (unused, record) -> {
                applyRecord(ledger, record);
                return true;
            });
        }
        return ledger.listOpenIncidents();
    }

    /** Stores the acknowledgement of each of {@code incidents}, and waits for the brokers. */
    public static void acknowledgeIncidents(KafkaClients clients, List<Incident> incidents) {
        Map<String, Object> properties = clients.createProperties("acknowledge");
        properties.put(ProducerConfig.ACKS_CONFIG, "all");
        try (KafkaProducer<String, byte[]> producer = clients.createProducer(properties, new StringSerializer())) {
            incidents.stream()
                    .map(incident -> producer.send(new ProducerRecord<>(
                            PARTITION.topic(),
                            PARTITION.partition(),
                            ACKNOWLEDGEMENT_PREFIX + incident.toKey(),
                            incident.id().getBytes(UTF_8))))
                    .toList()
                    .forEach(TopicAdmin::getResult);
        }
    }

    static ProduceBatch encodeIncidents(List<Incident> incidents) {
        ProduceBatch.Builder batch = new ProduceBatch.Builder(ProducerIdentity.NONE, -1, "none", 0);
        incidents.forEach(incident -> batch.addRecord(
                incident.timeMs(),
                UTF_8.encode(INCIDENT_PREFIX + incident.toKey()),
                ByteBuffer.wrap(Json.encode(incident)),
                new Header[0]));
        return batch.build();
    }

    static ProduceBatch encodeAcknowledgements(List<Incident> incidents) {
        ProduceBatch.Builder batch = new ProduceBatch.Builder(ProducerIdentity.NONE, -1, "none", 0);
        incidents.forEach(incident -> batch.addRecord(
                incident.timeMs(),
                UTF_8.encode(ACKNOWLEDGEMENT_PREFIX + incident.toKey()),
                UTF_8.encode(incident.id()),
                new Header[0]));
        return batch.build();
    }

    /** Ignores the keys of later versions. */
    static void applyRecord(IncidentLedger ledger, LogRecord record) {
        if (record.key() == null || record.value() == null) {
            return;
        }
        String key = UTF_8.decode(record.key().duplicate()).toString();
        String value = UTF_8.decode(record.value().duplicate()).toString();
        if (key.startsWith(ACKNOWLEDGEMENT_PREFIX)) {
            ledger.applyAcknowledgement(key.substring(ACKNOWLEDGEMENT_PREFIX.length()), value);
        } else if (key.startsWith(INCIDENT_PREFIX)) {
            try {
                ledger.applyStored(decodeIncident(value));
            } catch (IOException e) {
                LOG.warn("Skipping offset {} of {}: {}", record.offset(), PARTITION.topic(), e.getMessage());
            }
        }
    }

    private static Incident decodeIncident(String json) throws IOException {
        Incident incident = Json.decode(json.getBytes(UTF_8), Incident.class);
        if (incident == null || !ObjectUtils.allNotNull(incident.id(), incident.kind(), incident.subject())) {
            throw new IOException("Expected an object with id, kind and subject");
        }
        return incident;
    }
}
