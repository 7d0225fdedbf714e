package io.sitemirror.worker.offsetsync;

import static io.sitemirror.worker.offsetsync.SimulatedSyncSite.COPY;
import static io.sitemirror.worker.offsetsync.SimulatedSyncSite.ORIGIN;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.testing.KnownBug;
import io.sitemirror.worker.feed.RecordFingerprint;
import io.sitemirror.worker.history.HistoryEntry;
import io.sitemirror.worker.history.HistoryPosition;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.offsetsync.LocalPosition.Kind;
import io.sitemirror.worker.offsetsync.log.RecordSearch;
import io.sitemirror.worker.proto.AdoptedRecord;
import io.sitemirror.worker.testing.SimulatedLog;
import io.sitemirror.worker.topic.AdoptedPrefix;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The copy holds ten adopted records that end at origin offset 100, and then a fence marker. */
class AdoptedPrefixTranslationTest {
    /** The origin offsets of the adopted records. MirrorMaker 2 has copied the last two again after a restart. */
    private static final List<Long> ADOPTED_OFFSETS = List.of(92L, 93L, 94L, 95L, 96L, 97L, 98L, 99L, 98L, 99L);

    private final SimulatedSyncSite site = new SimulatedSyncSite(new Random(0));
    private final SimulatedLog copy = site.cluster.getLog(COPY);
    private final Uuid originId = site.cluster.getLog(ORIGIN).getTopicId();
    private PartitionRecorder recorder;

    @BeforeEach
    void adoptTenRecords() {
        Header[] forwardedHeaders = {new RecordHeader(OriginHeader.KEY, new OriginHeader(Uuid.ONE_UUID, 0, 5).encode())
        };
        for (int index = 0; index < 10; index++) {
            copy.appendRecords(List.of(new LogRecord(
                    0,
                    getTimestamp(ADOPTED_OFFSETS.get(index)),
                    null,
                    encodeValue(ADOPTED_OFFSETS.get(index)),
                    index == 9 ? forwardedHeaders : new Header[0])));
        }
        RemoteTopic topic = site.catalog
                .get()
                .remoteTopics()
                .get(COPY.topic())
                .withAdoptedPrefixes(Map.of(0, new AdoptedPrefix(10, new OriginPosition(originId, -1, 100))));
        site.catalog.set(new TopicCatalog(true, Map.of(), Map.of(COPY.topic(), topic), Map.of()));
        takeOver();
    }

    @Test
    void resumesAfterThePrefixAndThenAfterItsOwnRecords() {
        assertThat(recorder.getResumePosition()).isEqualTo(new OriginPosition(originId, -1, 100));

        copyTwoRecords();
        takeOver();

        assertThat(recorder.getResumePosition()).isEqualTo(new OriginPosition(originId, 0, 102));
    }

    @Test
    void positionInThePrefixRepeatsFromTheLogStart() {
        copy.deleteRecordsBefore(3);
        assertThat(toLocal(99)).isEqualTo(new LocalPosition(3, Kind.DIVERGED));
        assertThat(toOriginOffset(9)).isZero();

        copyTwoRecords();
        assertThat(toLocal(99)).isEqualTo(new LocalPosition(3, Kind.DIVERGED));
        assertThat(toOriginOffset(9)).isZero();
    }

    @ParameterizedTest
    @CsvSource({"91, 0", "93, 1", "95, 3", "96, 4", "97, 5", "98, 6", "99, 7"})
    void positionInThePrefixIsAtTheFirstCopyOfItsNextRecord(long originOffset, long expectedOffset) {
        OffsetTranslator translator = site.startWorker().translator;
        OriginPosition position = new OriginPosition(originId, 0, originOffset);
        translator.toLocal(COPY, position);
        site.advanceSeconds(2);
        assertThat(translator.toLocal(COPY, position)).isEqualTo(new LocalPosition(0, Kind.DIVERGED));

        AdoptedRecord query = translator
                .listAdoptedPositions(originSite -> true, 10)
                .get("north")
                .get(0);
        LogRecord record =
                new LogRecord(0, getTimestamp(query.getOffset()), null, encodeValue(query.getOffset()), new Header[0]);
        int checksum =
                RecordFingerprint.of(new OriginHeader(originId, 0, 0), record).checksum();
        translator.locateAdoptedRecords(
                "north",
                List.of(query.toBuilder()
                        .setTimestamp(record.timestamp())
                        .setChecksum(checksum)
                        .build()));
        site.advanceSeconds(1);

        assertThat(translator.toLocal(COPY, position)).isEqualTo(new LocalPosition(expectedOffset, Kind.DIVERGED));
        assertThat(translator.listAdoptedPositions(originSite -> true, 10)).isEmpty();
        assertThat(translator.toLocal(COPY, new OriginPosition(originId, 0, 99)).offset())
                .as("later position before its answer")
                .isEqualTo(expectedOffset);
        assertThat(translator.toLocal(COPY, new OriginPosition(originId, 0, 90)).offset())
                .as("rewind before its answer")
                .isZero();
    }

    @ParameterizedTest
    @CsvSource({"1, 93", "5, 97", "7, 99", "8, 98"})
    void commitInThePrefixIsAtTheOriginOffsetOfItsNextRecord(long copyOffset, long expectedOffset) {
        for (long offset = 0; offset < 100; offset++) {
            site.cluster
                    .getLog(ORIGIN)
                    .appendRecords(
                            List.of(new LogRecord(0, getTimestamp(offset), null, encodeValue(offset), new Header[0])));
        }
        SimulatedSyncSite.Worker worker = site.startWorker();
        OffsetTranslator translator = worker.translator;
        translator.toOrigin(COPY, copyOffset, -1);
        site.advanceSeconds(2);
        translator.locateAdoptedCommit(COPY, copyOffset);
        site.advanceSeconds(1);

        AdoptedRecord query = translator
                .listAdoptedPositions(originSite -> true, 10)
                .get("north")
                .get(0);
        new RecordSearch(worker.process, site.cluster.createLogReader(worker.process), site.getIdPartition(ORIGIN))
                .findOffset(
                        query,
                        Long.MAX_VALUE,
                        offset -> translator.locateAdoptedRecords(
                                "north",
                                List.of(query.toBuilder().setOffset(offset).build())));
        site.advanceSeconds(1);

        assertThat(translator.toOrigin(COPY, copyOffset, -1).offset()).isEqualTo(expectedOffset);
        assertThat(translator.toOrigin(COPY, copyOffset - 1, -1).offset())
                .as("rewind before its answer")
                .isZero();
    }

    @Test
    void positionInThePrefixRepeatsNoRecordWhileTheOriginIsUnreachable() {
        KnownBug.expectFailure(
                "position-among-adopted-records",
                "but was: 0L",
                () -> assertThat(toLocal(97).offset()).as("translated offset").isEqualTo(5));
    }

    /** After a restart of MirrorMaker 2, the same prefix holds the origin offsets 92 to 99, and then 98 and 99 again. */
    @Test
    void positionInAPrefixWithDuplicatesSkipsNoRecord() {
        assertThat(toLocal(97).offset()).isLessThanOrEqualTo(5);
    }

    @Test
    void raisedStartInThePrefixHasAGap() {
        copyTwoRecords();
        copy.deleteRecordsBefore(5);
        ConvertedCommit former = new ConvertedCommit(new OriginPosition(originId, 0, 93), true, null);

        ConvertedCommit result = site.convertGroupCommit(COPY, 12, OriginPosition.UNKNOWN_EPOCH, former);

        assertThat(result.gaps())
                .containsExactly(new OriginGap(former.position(), new OriginPosition(originId, -1, 100)));
    }

    @ParameterizedTest
    @CsvSource({"95, 0, BEFORE_GAP", "100, 12, EXACT"})
    void positionInALaterTopicPassesNoUnreadAdoptedRecord(long formerEndOffset, long expectedOffset, Kind kind) {
        OriginPosition topicStart = new OriginPosition(Uuid.ONE_UUID, -1, 0);
        recorder.recordStart(topicStart);
        site.copyRecord(recorder, new OriginHeader(Uuid.ONE_UUID, 0, 0));
        site.copyRecord(recorder, new OriginHeader(Uuid.ONE_UUID, 0, 1));
        List<OriginGap> gaps = List.of(new OriginGap(new OriginPosition(originId, 0, formerEndOffset), topicStart));

        LocalPosition translation =
                site.translate(translator -> translator.toLocal(COPY, new OriginPosition(Uuid.ONE_UUID, 0, 1), gaps));

        assertThat(translation).isEqualTo(new LocalPosition(expectedOffset, kind));
    }

    @Test
    void positionFromTheEndOfThePrefixIsExact() {
        assertThat(toLocal(100)).isEqualTo(new LocalPosition(11, Kind.EXACT));
        assertThat(toOriginOffset(10)).isEqualTo(100);

        copyTwoRecords();
        assertThat(toLocal(100)).isEqualTo(new LocalPosition(11, Kind.EXACT));
        assertThat(toLocal(101)).isEqualTo(new LocalPosition(12, Kind.EXACT));
        assertThat(toOriginOffset(10)).isEqualTo(100);
        assertThat(toOriginOffset(12)).isEqualTo(101);
    }

    /** The origin is lost, so only the checkpoint brings the history of a partition without a later record. */
    @Test
    void checkpointFromBeforeTheCopyWasWritableTranslatesToTheEndOfThePrefix() {
        OffsetTranslator translator = site.startWorker().translator;
        TopicCatalog catalog = site.catalog.get();
        site.catalog.set(new TopicCatalog(true, Map.of(), Map.of(), Map.of()));
        site.advanceSeconds(1);
        translator.deferHistoryEntries(COPY, List.of(new HistoryEntry(7, originId, 0, 0, HistoryEntry.NO_ID, 0)));
        site.catalog.set(new TopicCatalog(true, Map.of(), Map.of(), Map.of("other", "reserved")));
        site.advanceSeconds(1);

        site.catalog.set(catalog);
        site.advanceSeconds(1);
        HistoryPosition position = new HistoryPosition(originId, 0, 100, 7);
        translator.translatePosition(COPY, position, null, 0, 0);
        site.advanceSeconds(2);

        assertThat(translator.translatePosition(COPY, position, null, 0, 0))
                .isEqualTo(new LocalPosition(11, Kind.EXACT));
    }

    @Test
    void positionInADeletedPrefixGetsTheFirstRetainedRecord() {
        copyTwoRecords();
        copy.deleteRecordsBefore(12);

        assertThat(toLocal(99)).isEqualTo(new LocalPosition(12, Kind.RAISED));
    }

    /** Timestamps repeat, and are not in offset order. */
    private static long getTimestamp(long originOffset) {
        return 1_000 + originOffset % 3;
    }

    private static ByteBuffer encodeValue(long originOffset) {
        return ByteBuffer.allocate(Long.BYTES).putLong(0, originOffset);
    }

    private void takeOver() {
        site.startWorker().takeOver(opened -> recorder = opened);
        site.advanceSeconds(1);
    }

    private void copyTwoRecords() {
        site.copyRecord(recorder, new OriginHeader(originId, 0, 100));
        site.copyRecord(recorder, new OriginHeader(originId, 0, 101));
    }

    private LocalPosition toLocal(long originOffset) {
        return site.translate(translator -> translator.toLocal(COPY, new OriginPosition(originId, 0, originOffset)));
    }

    private long toOriginOffset(long offset) {
        return site.translate(translator -> translator.toOrigin(COPY, offset, -1))
                .offset();
    }
}
