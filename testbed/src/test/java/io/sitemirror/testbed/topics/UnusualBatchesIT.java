package io.sitemirror.testbed.topics;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.testbed.launcher.Testbed;
import io.sitemirror.testbed.testing.UsesTestbed;
import io.sitemirror.worker.kafka.KafkaClients;
import io.sitemirror.worker.kafka.ProducerIdentity;
import io.sitemirror.worker.kafka.RawHeader;
import io.sitemirror.worker.kafka.fetch.BrokerRangeReader;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.fetch.RangeReader;
import io.sitemirror.worker.kafka.produce.ProduceBatch;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;

/** Batches that brokers accept, although the Java producer does not write them. */
@UsesTestbed
class UnusualBatchesIT extends ThreeSiteTestBase {
    private static final short PRODUCE_VERSION = 9;

    private final ProduceBatch.Builder batch =
            new ProduceBatch.Builder(new ProducerIdentity("", -1, (short) -1), -1, "zstd", 100);
    private final Testbed testbed;

    UnusualBatchesIT(Testbed testbed) {
        super(testbed);
        this.testbed = testbed;
    }

    @Test
    void preservesNegativeTimestampsAndHeaderKeysThatAreNotUtf8() throws Exception {
        RawHeader header = new RawHeader("ké".getBytes(ISO_8859_1), null);
        batch.addRecord(-5_000, null, null, new Header[] {header});
        createTopicWithBatch("latin");

        for (String site : List.of(Testbed.EAST, Testbed.HARBOR)) {
            SiteClient.waitUntil(() -> assertThat(readRecords(site, new TopicPartition("north.latin", 0)))
                    .singleElement()
                    .satisfies(record -> {
                        assertThat(record.timestamp()).isEqualTo(-5_000);
                        assertThat(record.headers()).startsWith(header);
                    }));
        }
    }

    @Test
    void stopsOnlyThePartitionOfARecordThatDecodesAboveTheLimit() throws Exception {
        Header[] headers = new Header[25_000_000];
        Arrays.fill(headers, new RawHeader("", null));
        batch.addRecord(System.currentTimeMillis(), null, null, headers);
        batch.addRecord(System.currentTimeMillis(), null, ISO_8859_1.encode("next"), new Header[0]);
        createTopicWithBatch("many-headers");

        north.waitForProblem("partition_unreadable", "many-headers", "offset 0");
        mirrorTopic("few-headers", "copied");

        north.admin
                .deleteRecords(Map.of(new TopicPartition("many-headers", 0), RecordsToDelete.beforeOffset(1)))
                .all()
                .get();
        harbor.assertValues("north.many-headers", 0, "next");
    }

    /** A stock consumer decodes header keys as UTF-8. */
    private List<LogRecord> readRecords(String site, TopicPartition partition) {
        List<LogRecord> records = new ArrayList<>();
        KafkaClients clients = new KafkaClients(Map.of("bootstrap.servers", testbed.getBootstrapServers(site)));
        try (RangeReader reader = new BrokerRangeReader(clients, IsolationLevel.READ_COMMITTED)) {
            reader.readRanges(reader.getLogRanges(List.of(partition)), (unused, record) -> records.add(record));
        }
        return records;
    }

    private void createTopicWithBatch(String topic) throws Exception {
        north.createTopic(topic, 1, Map.of());
        ProduceRequestData data = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(30_000);
        data.topicData()
                .add(new ProduceRequestData.TopicProduceData()
                        .setName(topic)
                        .setPartitionData(List.of(new ProduceRequestData.PartitionProduceData()
                                .setRecords(MemoryRecords.readableRecords(batch.buildBytes())))));
        RequestHeader header = new RequestHeader(ApiKeys.PRODUCE, PRODUCE_VERSION, "test", 1);
        byte[] request = Utils.toArray(new ProduceRequest(data, PRODUCE_VERSION).serializeWithHeader(header));
        String address = testbed.getBootstrapServers(Testbed.NORTH);
        SiteClient.waitUntil(() -> {
            try (Socket socket = new Socket(Utils.getHost(address), Utils.getPort(address))) {
                DataOutputStream output = new DataOutputStream(socket.getOutputStream());
                output.writeInt(request.length);
                output.write(request);
                DataInputStream input = new DataInputStream(socket.getInputStream());
                ByteBuffer response = ByteBuffer.wrap(input.readNBytes(input.readInt()));
                assertThat(AbstractResponse.parseResponse(response, header).errorCounts())
                        .containsOnlyKeys(Errors.NONE);
            }
        });
    }
}
