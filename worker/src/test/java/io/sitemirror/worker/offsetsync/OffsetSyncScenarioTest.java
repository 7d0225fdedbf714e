package io.sitemirror.worker.offsetsync;

import static io.sitemirror.testing.KnownBug.expectFailure;
import static io.sitemirror.worker.offsetsync.SimulatedSyncSite.COPY;
import static io.sitemirror.worker.offsetsync.SimulatedSyncSite.ORIGIN;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.feed.RecordFingerprint;
import io.sitemirror.worker.kafka.fetch.LogPosition;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.offsetsync.LocalPosition.Kind;
import io.sitemirror.worker.offsetsync.SimulatedSyncSite.Worker;
import io.sitemirror.worker.offsetsync.map.CopyId;
import io.sitemirror.worker.offsetsync.store.SyncIndex;
import io.sitemirror.worker.offsetsync.store.SyncStore;
import io.sitemirror.worker.offsetsync.store.SyncTopic;
import io.sitemirror.worker.status.Problem;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OffsetSyncScenarioTest extends SyncScenario {
    @Test
    void clampsBeyondTheProgressAndIsExactAfterTrailingMarkers() {
        assertThat(toLocal(112)).isEqualTo(new LocalPosition(11, Kind.CLAMPED));

        recorder.recordProgress(createPosition(112));

        assertThat(toLocal(112)).isEqualTo(new LocalPosition(11, Kind.EXACT));
        assertThat(toOrigin(11, -1)).isEqualTo(createPosition(112));
    }

    @Test
    void convertsACommitAfterAMarkerThatTheSinkHasNotNoticed() {
        copy.appendMarker(SimulatedSyncSite.PRODUCER, true);

        assertThat(toOrigin(12, -1)).isEqualTo(createPosition(110));
    }

    @Test
    void readsTheHeadersOfUnmappedRecordsThatFollowAnUnnoticedMarker() {
        copy.appendMarker(SimulatedSyncSite.PRODUCER, true);
        site.syncWritesLost = true;
        copyRecords(110, 111);

        assertThat(toOrigin(13, -1)).isEqualTo(createPosition(111));
    }

    @Test
    void consumerAtTheEndHasNotPassedRecordsThatWereNeverCopied() {
        recorder.recordLoss(createPosition(200));

        assertThat(toOrigin(11, -1)).isEqualTo(createPosition(110));
        assertThat(recorder.getResumePosition()).isEqualTo(createPosition(200));
    }

    @Test
    void resumesAndTranslatesAfterRetentionEmptiedTheCopy() {
        sink.process.kill();
        copy.deleteRecordsBefore(11);

        takeOver();

        assertThat(recorder.getResumePosition()).isEqualTo(createPosition(110));
        assertThat(toLocal(110)).isEqualTo(new LocalPosition(12, Kind.EXACT));
        assertThat(toLocal(105)).isEqualTo(new LocalPosition(11, Kind.RAISED));
    }

    @Test
    void resumesAfterDeletedRecordsThatWereNeverStoredAndPassesThemOnlyAtTheirEnd() {
        site.syncWritesLost = true;
        copyRecords(110, 115);
        sink.process.kill();
        site.syncWritesLost = false;
        copy.deleteRecordsBefore(16);

        site.startWorker()
                .takeOver(
                        new SyncRecorder.DeletedRecord(15, new OriginHeader(origin.getTopicId(), 0, 114)),
                        opened -> recorder = opened);
        site.advanceSeconds(1);

        assertThat(recorder.getResumePosition()).isEqualTo(createPosition(115));
        assertThat(toOrigin(11, -1)).isEqualTo(createPosition(110));
        assertThat(toOrigin(13, -1).offset()).isBetween(110L, 112L);
        assertThat(toOrigin(16, -1)).isEqualTo(createPosition(115));
        assertThat(toLocal(112)).isEqualTo(new LocalPosition(16, Kind.RAISED));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void storesAShorterMapBeforeAFenceOnlyIfRecordsAreLost(boolean truncated) {
        copy.electLeader();
        // The sink has not seen the election yet.
        long offset = copy.appendRecords(
                SimulatedSyncSite.SINK_PRODUCER, 10, List.of(new LogRecord(0, 0, null, null, new Header[] {
                    new RecordHeader(OriginHeader.KEY, new OriginHeader(origin.getTopicId(), 0, 110).encode())
                })));
        recorder.recordAppend(offset, 0, 110);
        recorder.recordCopyEnd(offset + 1, 0);
        site.advanceSeconds(1);
        if (truncated) {
            copy.truncate(8);
        }

        sink.recorder.storeTruncation(site.getIdPartition(COPY), copy.getLeaderEpoch(), loss -> {});
        site.advanceSeconds(1);

        assertThat(sink.store
                        .getIndex()
                        .getMap(CopyId.of(site.getIdPartition(COPY)))
                        .getRecordsEndOffset())
                .isEqualTo(truncated ? 8 : 12);
    }

    @Test
    void resumesAtATruncationThatADeletionHasHidden() {
        sink.process.kill();
        copy.truncate(10);
        copy.appendMarker(SimulatedSyncSite.PRODUCER, true);
        copy.deleteRecordsBefore(11);
        copy.deleteEpochsBeforeStart();

        takeOver();

        assertThat(recorder.getDeletedEpochEnd()).isEqualTo(new DeletedEpochEnd(11, 11, false, false));
        expectFailure(
                "deletion-hides-truncation",
                "resume position",
                () -> assertThat(recorder.getResumePosition())
                        .as("resume position")
                        .isEqualTo(createPosition(109)));
    }

    @Test
    void storesTheTailOnlyWhileItsLastRecordIsDescribed() {
        RecordFingerprint record = new RecordFingerprint(new OriginHeader(origin.getTopicId(), 0, 109), 1_234, -5);
        CopyId copyId = CopyId.of(site.getIdPartition(COPY));
        SyncIndex index = sink.store.getIndex();

        recorder.recordLastRecord(10, 7, (short) 3, 42, record);
        recorder.recordCopyEnd(12, 0);
        site.advanceSeconds(1);
        assertThat(index.getMap(copyId).getStoredTail())
                .isEqualTo(new StoredTail(new LogPosition(0, 11), 7, (short) 3, 42, record));

        recorder.recordAppend(12, 0, 110);
        recorder.recordLastRecord(10, 7, (short) 3, 42, record);
        recorder.recordCopyEnd(13, 0);
        site.advanceSeconds(1);
        assertThat(index.getMap(copyId).getStoredTail()).isNull();
    }

    @Test
    void clampsToATruncatedCopyBeforeAnySinkNoticesTheTruncation() {
        copy.truncate(6);

        assertThat(toLocal(108)).isEqualTo(new LocalPosition(6, Kind.CLAMPED));
        assertThat(toOrigin(9, -1)).isEqualTo(createPosition(105));
    }

    @Test
    void commitInALostTailConvertsToThePointOfTruncation() {
        copy.truncate(6);
        recorder.close();
        takeOver();
        copyRecords(105, 120);

        assertThat(toOrigin(9, 0)).isEqualTo(createPosition(105));
        assertThat(toOrigin(9, 1)).isEqualTo(createPosition(107));
    }

    @Test
    void ignoresALeaderEpochOfAnotherClusterAndClampsACommitBeyondTheOriginEnd() {
        origin.appendMarker(SimulatedSyncSite.PRODUCER, true);

        OriginPosition position = site.translate(translator -> translator.toOrigin(ORIGIN, 500, 77));

        assertThat(position).isEqualTo(createPosition(1));
    }

    @Test
    void detectsARecreatedTopicBeforeTheCatalogDoes() {
        sink.translator.toOrigin(ORIGIN, 0, 0);
        site.advanceSeconds(1);
        assertThat(sink.translator.toOrigin(ORIGIN, 0, 0)).isEqualTo(createPosition(0));
        site.cluster.createTopic(ORIGIN.topic(), 1);
        long commitNanos = site.scheduler.getNanoTime();
        sink.translator.setChangeListener(
                (partition, invalidated) -> sink.translator.isTopicCurrent(partition, commitNanos));

        assertThat(sink.translator.isTopicCurrent(ORIGIN, commitNanos)).isFalse();
        site.advanceSeconds(1);

        assertThat(sink.translator.isTopicCurrent(ORIGIN, commitNanos)).isFalse();
        assertThat(sink.translator.toOrigin(ORIGIN, 0, 0)).isNull();

        site.catalog.set(SimulatedSyncSite.createCatalog(site.getIdPartition(ORIGIN), site.getIdPartition(COPY)));
        site.advanceSeconds(1);

        assertThat(sink.translator.isTopicCurrent(ORIGIN, commitNanos)).isTrue();
    }

    @Test
    void zombieSnapshotDoesNotSurviveCompaction() {
        Worker zombie = sink;
        zombie.process.pause();
        takeOver();
        copyRecords(110, 120);
        site.advanceSeconds(20);

        zombie.process.resume();
        site.advanceSeconds(1);
        site.compactSyncLog();

        assertThat(toLocal(115)).isEqualTo(new LocalPosition(17, Kind.EXACT));
    }

    @Test
    void runningWorkerRefillsARecreatedSyncTopic() {
        site.advanceSeconds(20);

        site.cluster.createTopic(SyncTopic.NAME, SyncTopic.PARTITION_COUNT);

        assertThat(toLocal(105)).isEqualTo(new LocalPosition(6, Kind.EXACT));
    }

    @Test
    void takeoverRebuildsLostSyncsFromHeaders() {
        sink.process.kill();
        site.cluster.createTopic(SyncTopic.NAME, SyncTopic.PARTITION_COUNT);

        takeOver();

        assertThat(recorder.getResumePosition()).isEqualTo(createPosition(110));
        assertThat(toLocal(105)).isEqualTo(new LocalPosition(6, Kind.EXACT));
    }

    @Test
    void takeoverOfALongCopyWithoutSyncsMapsOnlyItsEnds() {
        copyRecords(110, 3_000);
        for (int count = 0; count < 40; count++) {
            copy.appendMarker(SimulatedSyncSite.PRODUCER, true);
        }
        sink.process.kill();
        site.cluster.createTopic(SyncTopic.NAME, SyncTopic.PARTITION_COUNT);

        takeOver();

        assertThat(recorder.getResumePosition()).isEqualTo(createPosition(3_000));
        assertThat(sink.store
                        .getIndex()
                        .getMap(CopyId.of(site.getIdPartition(COPY)))
                        .progress()
                        .ranges())
                .hasSize(2)
                .allMatch(range -> range.recordCount() < 100);
        assertThat(toLocal(1_500)).isEqualTo(new LocalPosition(1_401, Kind.EXACT));
        assertThat(toOrigin(701, -1)).isEqualTo(createPosition(800));
    }

    @Test
    void removesSyncsOnlyAfterTheirTopicWasDeleted() {
        sink.process.kill();
        Worker worker = site.startWorker();
        worker.translator.toLocal(COPY, createPosition(105));
        site.scheduler.advanceTime(SyncStore.CLEANUP_INTERVAL.multipliedBy(3));
        assertThat(worker.store.getIndex().getCopies()).hasSize(1);

        site.recreateTopic(COPY);
        site.scheduler.advanceTime(SyncStore.CLEANUP_INTERVAL.multipliedBy(3));
        site.compactSyncLog();

        assertThat(worker.store.getIndex().getCopies()).isEmpty();
        assertThat(site.getSyncLog().getRecordHistory())
                .filteredOn(record -> record.key().remaining() > 1)
                .singleElement()
                .matches(record -> record.value() == null);
    }

    @Test
    void ignoresHeadersAfterTheLastCopiedBatch() {
        sink.process.kill();
        copyRecords(500, 502);
        site.copiedEndOffset = 11;
        takeOver();

        assertThat(recorder.getStoredEndOffset()).isEqualTo(11);
        assertThat(recorder.getResumePosition()).isEqualTo(createPosition(110));
        assertThat(toOrigin(12, -1)).isEqualTo(createPosition(110));
    }

    @Test
    void resumesFromOwnSnapshotThatIsNotStoredYet() {
        copyRecords(110, 112);
        copy.compact(record -> true);
        site.syncWritesLost = true;
        recorder.close();
        sink.takeOver(opened -> recorder = opened);
        site.advanceSeconds(1);

        assertThat(recorder.getResumePosition()).isEqualTo(createPosition(112));
    }

    @Test
    void invalidatesTranslationsOnlyIfANewOwnerCopiesRecordsAgain() {
        Worker observer = site.startWorker();
        List<Boolean> invalidations = new ArrayList<>();
        observer.translator.toLocal(COPY, createPosition(105));
        site.advanceSeconds(1);
        observer.translator.toLocal(COPY, createPosition(105));
        site.advanceSeconds(1);
        observer.translator.setChangeListener((partition, invalidated) -> invalidations.add(invalidated));
        sink.process.kill();
        takeOver();
        assertThat(invalidations).doesNotContain(true);

        long syncEndOffset = site.getSyncLog().getEndOffset();
        copyRecords(110, 120);
        site.advanceSeconds(1);
        sink.process.kill();
        site.getSyncLog().compact(record -> record.offset() >= syncEndOffset);
        copy.deleteRecordsBefore(copy.getEndOffset());
        takeOver();

        assertThat(recorder.getResumePosition()).isEqualTo(createPosition(110));
        assertThat(invalidations).contains(true);
    }

    /** Both histories leave the same records, although copy offset 14 follows different origin offsets. */
    @ParameterizedTest
    @CsvSource({"211, 212", "214, 213"})
    void offsetInAnUnmappedCompactionGapTranslatesToItsStart(long markerOriginOffset, long exactOriginOffset) {
        copyRecords(210, markerOriginOffset);
        takeOver();
        copyRecords(markerOriginOffset, 215);
        copyRecords(216, 220);
        assertThat(toOrigin(14, -1)).isEqualTo(createPosition(exactOriginOffset));

        for (long offset = 221; offset < 2_000; offset += 2) {
            copyRecords(offset, offset + 1);
        }
        site.advanceSeconds(11);
        copy.compact(record -> record.offset() > 11 && record.offset() < 17);

        assertThat(toOrigin(12, -1)).isEqualTo(createPosition(211));
        assertThat(toOrigin(18, -1)).isEqualTo(createPosition(217));
        assertThat(toOrigin(14, -1)).isEqualTo(createPosition(211));
    }

    @Test
    void reportsAndIgnoresAnInvalidRecord() {
        sink.append(
                new TopicPartition(SyncTopic.NAME, SimulatedSyncSite.SHARD),
                new byte[] {9},
                new byte[] {9},
                error -> {});

        assertThat(toLocal(105)).isEqualTo(new LocalPosition(6, Kind.EXACT));
        assertThat(sink.problems.getProblems()).extracting(Problem::kind).containsExactly("offset_sync_invalid");
    }
}
