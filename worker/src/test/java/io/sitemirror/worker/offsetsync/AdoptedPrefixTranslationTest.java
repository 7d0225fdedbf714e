package io.sitemirror.worker.offsetsync;

import static io.sitemirror.worker.offsetsync.SimulatedSyncSite.COPY;
import static io.sitemirror.worker.offsetsync.SimulatedSyncSite.ORIGIN;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.testing.KnownBug;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.offsetsync.LocalPosition.Kind;
import io.sitemirror.worker.testing.SimulatedLog;
import io.sitemirror.worker.topic.AdoptedPrefix;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The copy holds ten adopted records that end at origin offset 100, and then a fence marker. */
class AdoptedPrefixTranslationTest {
    private final SimulatedSyncSite site = new SimulatedSyncSite(new Random(0));
    private final SimulatedLog copy = site.cluster.getLog(COPY);
    private final Uuid originId = site.cluster.getLog(ORIGIN).getTopicId();
    private PartitionRecorder recorder;

    @BeforeEach
    void adoptTenRecords() {
        Header[] forwardedHeaders = {new RecordHeader(OriginHeader.KEY, new OriginHeader(Uuid.ONE_UUID, 0, 5).encode())
        };
        for (int index = 0; index < 10; index++) {
            copy.appendRecords(List.of(new LogRecord(0, 0, null, null, index == 9 ? forwardedHeaders : new Header[0])));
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

    @Test
    void positionInThePrefixRepeatsNoRecord() {
        KnownBug.expectFailure(
                "position-among-adopted-records",
                "but was: 0L",
                () -> assertThat(toLocal(99).offset()).as("translated offset").isEqualTo(9));
    }

    /** After a restart of MirrorMaker 2, the same prefix holds the origin offsets 92 to 99, and then 98 and 99 again. */
    @Test
    void positionInAPrefixWithDuplicatesSkipsNoRecord() {
        assertThat(toLocal(97).offset()).isLessThanOrEqualTo(5);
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

    @Test
    void positionInADeletedPrefixGetsTheFirstRetainedRecord() {
        copyTwoRecords();
        copy.deleteRecordsBefore(12);

        assertThat(toLocal(99)).isEqualTo(new LocalPosition(12, Kind.RAISED));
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
