package io.sitemirror.worker.migration;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdInputStream;
import com.google.protobuf.ByteString;
import io.sitemirror.worker.kafka.RawHeader;
import io.sitemirror.worker.kafka.TopicIds;
import io.sitemirror.worker.kafka.fetch.LogBatch;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.fetch.RangeReader;
import io.sitemirror.worker.proto.AdoptedRecordPage;
import io.sitemirror.worker.proto.AdoptedRecordsRequest;
import io.sitemirror.worker.proto.AdoptedRecordsResponse;
import io.sitemirror.worker.topic.AdoptedPrefix;
import io.sitemirror.worker.topic.RemoteTopic;
import java.io.IOException;
import java.io.InputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;

/** The format in which a site sends its adopted records to a peer. */
final class AdoptedRecordPages {
    /** A page has at most this size before compression, or one record. */
    private static final int MAX_PAGE_BYTES = 3 << 20;

    /** Covers the growth of an incompressible page, and stays below the limit of a link's message. */
    private static final int MAX_PART_BYTES = MAX_PAGE_BYTES + (64 << 10);

    /** One request of a search reads this many bytes. */
    private static final int MAX_SEARCH_BYTES = 16 << 20;

    private static final int ENTRY_OVERHEAD_BYTES = 6;

    private AdoptedRecordPages() {}

    /** Answers {@code request} from {@code copy}. {@code reader} must omit aborted records. */
    static AdoptedRecordsResponse readPage(AdoptedRecordsRequest request, RemoteTopic copy, RangeReader reader) {
        AdoptedRecordsResponse.Builder response =
                AdoptedRecordsResponse.newBuilder().setCopyTopicId(TopicIds.toProto(copy.topicId()));
        if (request.getListsPartitions()) {
            return response.addAllRetainedPartitions(listRetainedPartitions(copy, reader))
                    .build();
        }
        AdoptedPrefix prefix = copy.adoptedPrefixes().get(request.getPartition());
        if (prefix == null) {
            return response.build();
        }
        TopicPartition partition = new TopicPartition(copy.name(), request.getPartition());
        long startOffset = Math.max(
                request.getOffset(),
                Objects.requireNonNull(reader.getLogRanges(List.of(partition)).get(partition))
                        .firstOffset());
        if (startOffset >= prefix.copyEndOffset()) {
            return response.build();
        }
        PageBuilder builder = new PageBuilder(request, prefix.copyEndOffset());
        reader.readRanges(Map.of(partition, new RangeReader.OffsetRange(startOffset, prefix.copyEndOffset())), builder);
        byte[] page = Zstd.compress(builder.page.build().toByteArray());
        int partStart = Math.max(0, Math.min(request.getReceivedSize(), page.length));
        return response.setHasRecords(true)
                .setOriginTopicId(TopicIds.toProto(prefix.originEnd().topicId()))
                .setOriginEndOffset(prefix.originEnd().offset())
                .setMaxTimestamp(prefix.maxTimestamp())
                .setCodec(builder.codec.isEmpty() ? "none" : builder.codec)
                .setNextOffset(builder.nextOffset)
                .setCopyEndOffset(prefix.copyEndOffset())
                .setFirstTimestamp(builder.firstTimestamp)
                .setFirstRecordChecksum(builder.firstRecordChecksum)
                .setPageSize(page.length)
                .setPagePart(ByteString.copyFrom(page, partStart, Math.min(MAX_PART_BYTES, page.length - partStart)))
                .build();
    }

    private static List<Integer> listRetainedPartitions(RemoteTopic copy, RangeReader reader) {
        Map<TopicPartition, Long> endOffsets = new HashMap<>();
        copy.adoptedPrefixes()
                .forEach((index, prefix) ->
                        endOffsets.put(new TopicPartition(copy.name(), index), prefix.copyEndOffset()));
        return reader.getLogRanges(endOffsets.keySet()).entrySet().stream()
                .filter(range -> range.getValue().firstOffset() < endOffsets.getOrDefault(range.getKey(), 0L))
                .map(range -> range.getKey().partition())
                .toList();
    }

    /** Returns the records of a complete {@code page}, addressed to {@code partition}. */
    static List<ProducerRecord<byte[], byte[]>> decodePage(ByteString page, TopicPartition partition)
            throws IOException {
        try (InputStream input = new ZstdInputStream(page.newInput())) {
            return AdoptedRecordPage.parseFrom(input).getRecordsList().stream()
                    .map(entry -> decodeRecord(entry, partition))
                    .toList();
        }
    }

    /** A stock producer rejects a negative timestamp, so no replicator has written one. */
    private static ProducerRecord<byte[], byte[]> decodeRecord(
            AdoptedRecordPage.Entry entry, TopicPartition partition) {
        ProducerRecord<byte[], byte[]> record = new ProducerRecord<>(
                partition.topic(),
                partition.partition(),
                Math.max(0, entry.getTimestamp()),
                entry.hasKey() ? entry.getKey().toByteArray() : null,
                entry.hasValue() ? entry.getValue().toByteArray() : null);
        for (AdoptedRecordPage.Header header : entry.getHeadersList()) {
            record.headers()
                    .add(header.getKey(), header.hasValue() ? header.getValue().toByteArray() : null);
        }
        return record;
    }

    private static AdoptedRecordPage.Entry encodeRecord(LogRecord record) {
        AdoptedRecordPage.Entry.Builder entry =
                AdoptedRecordPage.Entry.newBuilder().setTimestamp(record.timestamp());
        Optional.ofNullable(record.key()).ifPresent(key -> entry.setKey(ByteString.copyFrom(key.duplicate())));
        Optional.ofNullable(record.value()).ifPresent(value -> entry.setValue(ByteString.copyFrom(value.duplicate())));
        for (Header header : record.headers()) {
            AdoptedRecordPage.Header.Builder encoded = entry.addHeadersBuilder().setKey(header.key());
            Optional.ofNullable(RawHeader.of(header).value())
                    .map(ByteString::copyFrom)
                    .ifPresent(encoded::setValue);
        }
        return entry.build();
    }

    private static final class PageBuilder implements RangeReader.RecordHandler {
        private final AdoptedRecordPage.Builder page = AdoptedRecordPage.newBuilder();
        private final AdoptedRecordsRequest request;
        private String codec = "";
        private long nextOffset;
        private long size;
        private long firstTimestamp = Long.MAX_VALUE;
        private int firstRecordChecksum;

        PageBuilder(AdoptedRecordsRequest request, long endOffset) {
            this.request = request;
            nextOffset = endOffset;
        }

        @Override
        public boolean acceptsBatch(TopicPartition partition, LogBatch batch) {
            if (codec.isEmpty() && !batch.isMarker()) {
                codec = batch.codec();
            }
            return !batch.isMarker();
        }

        @Override
        public boolean handleRecord(TopicPartition partition, LogRecord record) {
            AdoptedRecordPage.Entry entry = encodeRecord(record);
            boolean searchEnds = size >= MAX_SEARCH_BYTES;
            size += entry.getSerializedSize() + ENTRY_OVERHEAD_BYTES;
            if (request.getProbe()) {
                return !describeRecord(record, entry, searchEnds || !request.hasSearchedChecksum());
            }
            if (size > MAX_PAGE_BYTES && page.getRecordsCount() > 0) {
                nextOffset = record.offset();
                return false;
            }
            page.addRecords(entry);
            return true;
        }

        /** Returns whether {@code record} is the probe's answer. Unless {@code acceptsAny}, it must be the searched one. */
        private boolean describeRecord(LogRecord record, AdoptedRecordPage.Entry entry, boolean acceptsAny) {
            if (!acceptsAny && record.timestamp() != request.getSearchedTimestamp()) {
                return false;
            }
            CRC32C checksum = new CRC32C();
            checksum.update(entry.toByteArray());
            if (!acceptsAny && (int) checksum.getValue() != request.getSearchedChecksum()) {
                return false;
            }
            firstRecordChecksum = (int) checksum.getValue();
            firstTimestamp = record.timestamp();
            nextOffset = record.offset();
            return true;
        }
    }
}
