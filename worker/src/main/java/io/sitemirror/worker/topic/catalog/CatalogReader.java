package io.sitemirror.worker.topic.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sitemirror.worker.config.MirrorConfig;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.kafka.fetch.RangeReader;
import io.sitemirror.worker.topic.TopicCatalog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;

/** Reads the catalog once, for a command. */
public final class CatalogReader {
    private CatalogReader() {}

    public static TopicCatalog readCatalog(RangeReader reader, String site, MirrorConfig config) {
        return readState(reader, CatalogLog.PARTITION).toCatalog(site, config);
    }

    static CatalogState readState(RangeReader reader, TopicPartition partition) {
        Map<String, CatalogEntry> entries = new HashMap<>();
        reader.readRanges(reader.getLogRanges(List.of(partition)), (unused, record) -> {
            applyRecord(entries, record);
            return true;
        });
        return new CatalogState(entries);
    }

    private static void applyRecord(Map<String, CatalogEntry> entries, LogRecord record) {
        String key = record.key() == null
                ? ""
                : UTF_8.decode(record.key().duplicate()).toString();
        ByteBuffer value = record.value();
        if (value == null) {
            entries.remove(key);
            return;
        }
        byte[] bytes = new byte[value.remaining()];
        value.duplicate().get(bytes);
        try {
            CatalogEntry entry = CatalogCodec.decodeEntry(bytes);
            if (entry.getKey().equals(key)) {
                entries.put(key, entry);
            }
        } catch (IOException ignored) {
            // The workers skip and log this record too.
        }
    }
}
