package io.sitemirror.worker.offsetsync;

import static io.sitemirror.worker.offsetsync.SimulatedSyncSite.COPY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.sitemirror.worker.offsetsync.LocalPosition.Kind;
import io.sitemirror.worker.offsetsync.SimulatedSyncSite.Worker;
import io.sitemirror.worker.offsetsync.store.SyncTopic;
import io.sitemirror.worker.testing.SimulatedLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UnavailableSyncsTest extends SyncScenario {
    @Test
    void otherShardsDelayNoTakeover() {
        for (int shard = 0; shard < SyncTopic.PARTITION_COUNT; shard++) {
            if (shard != SimulatedSyncSite.SHARD) {
                site.cluster
                        .getLog(new TopicPartition(SyncTopic.NAME, shard))
                        .setHealth(SimulatedLog.Health.LEADERLESS);
            }
        }
        copy.deleteRecordsBefore(11);

        takeOver();

        assertThat(recorder.getResumePosition()).isEqualTo(createPosition(110));
    }

    @Test
    void copiesAndTranslatesWithoutItsShardAndKeepsTheStoredHistory() {
        recorder.recordLoss(createPosition(200));
        copyRecords(200, 210);
        takeOverWithoutSyncs();

        assertThat(recorder.getResumePosition()).isEqualTo(createPosition(210));
        copyRecords(210, 220);
        assertThat(toLocal(215)).isEqualTo(new LocalPosition(27, Kind.EXACT));
        assertThat(toOrigin(27, -1)).isEqualTo(createPosition(215));

        restoreSyncs();
        assertThat(recorder.getStreamStartOffset()).isEqualTo(100);
        assertThat(convertCommit(COPY, 27, -1))
                .isEqualTo(new ConvertedCommit(
                        createPosition(215), true, List.of(new OriginGap(createPosition(110), createPosition(200)))));
        copy.deleteRecordsBefore(copy.getEndOffset());
        takeOver();
        assertThat(recorder.getResumePosition()).isEqualTo(createPosition(220));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void takeoverWaitsForItsShardIfTheLastRecordsWereRemoved(boolean compacted) {
        if (compacted) {
            copy.compact(record -> record.offset() > 8);
        } else {
            copy.deleteRecordsBefore(11);
        }

        takeOverWithoutSyncs();

        assertThat(recorder).isNull();
        restoreSyncs();
        assertThat(recorder.getResumePosition()).isEqualTo(createPosition(110));
    }

    @Test
    void translatesRecordsThatACrashedSinkDidNotReport() {
        Worker observer = site.startWorker();
        AtomicReference<LocalPosition> result = new AtomicReference<>();
        observer.translator.setChangeListener(
                (partition, invalidated) -> result.set(observer.translator.toLocal(COPY, createPosition(115))));
        observer.translator.toLocal(COPY, createPosition(115));
        site.advanceSeconds(20);
        assertThat(result).hasValue(new LocalPosition(11, Kind.CLAMPED));

        copyRecords(110, 120);
        sink.process.kill();
        site.scheduler.advanceTime(Duration.ofMillis(1_600));

        assertThat(result).hasValue(new LocalPosition(16, Kind.EXACT));
    }

    @Test
    void outdatedMapLowersNoOffsetThatAnotherWorkerHasTranslated() {
        Worker observer = startObserverWithoutFurtherSyncs();
        copyRecords(110, 120);

        assertThat(collectTranslations(observer, 16, Duration.ofSeconds(2)))
                .containsOnly(new LocalPosition(16, Kind.EXACT));
    }

    @Test
    void offsetBeyondTheLogEndIsLoweredAtOnce() {
        assertThat(collectTranslations(startObserverWithoutFurtherSyncs(), 16, Duration.ofMillis(200)))
                .containsOnly(new LocalPosition(11, Kind.CLAMPED));
    }

    private Worker startObserverWithoutFurtherSyncs() {
        Worker observer = site.startWorker();
        observer.translator.toLocal(COPY, createPosition(105));
        site.advanceSeconds(5);
        site.syncWritesLost = true;
        return observer;
    }

    private List<LocalPosition> collectTranslations(Worker worker, long groupOffset, Duration duration) {
        List<LocalPosition> results = new ArrayList<>();
        Runnable query = () -> results.add(worker.translator.toLocal(COPY, createPosition(115), null, groupOffset));
        worker.translator.setChangeListener((partition, invalidated) -> query.run());
        query.run();
        site.scheduler.advanceTime(duration);
        results.removeIf(Objects::isNull);
        return results;
    }

    @Test
    void loadsTheMapFromTheTopicOfTheFirstRelease() {
        assertThat(site.cluster.getLog(SyncTopic.LEGACY_SNAPSHOTS)).isNull();
        copyRecords(110, 120);
        site.advanceSeconds(1);
        sink.process.kill();
        site.cluster.createTopic(SyncTopic.LEGACY_NAME, 2);
        site.getSyncLog().getBatches(0, Integer.MAX_VALUE).stream()
                .flatMap(batch -> batch.readRecords().stream())
                .forEach(record -> site.cluster
                        .getLog(record.key().remaining() == 1 ? SyncTopic.LEGACY_PROGRESS : SyncTopic.LEGACY_SNAPSHOTS)
                        .appendRecords(List.of(record)));
        site.cluster.createTopic(SyncTopic.NAME, SyncTopic.PARTITION_COUNT);
        copy.deleteRecordsBefore(copy.getEndOffset());

        takeOver();

        assertThat(recorder.getResumePosition()).isEqualTo(createPosition(120));
        sink.process.kill();
        site.cluster.deleteTopic(SyncTopic.LEGACY_NAME);

        takeOver();
        assertThat(recorder.getResumePosition()).isEqualTo(createPosition(120));
    }

    private void takeOverWithoutSyncs() {
        site.advanceSeconds(1);
        sink.process.kill();
        site.getSyncLog().setHealth(SimulatedLog.Health.LEADERLESS);
        takeOver();
        site.advanceSeconds(1);
    }

    private void restoreSyncs() {
        site.getSyncLog().setHealth(SimulatedLog.Health.WRITABLE);
        site.advanceSeconds(5);
    }

    @Test
    void commitKeepsTheLossOfItsPredecessorWithoutTheSyncs() {
        recorder.recordLoss(createPosition(200));
        copyRecords(200, 210);
        ConvertedCommit previous = convertCommitAfter(COPY, 14, -1);
        takeOverWithoutSyncs();

        assertThat(convertCommitAfter(COPY, 18, -1, previous).gaps())
                .extracting(gap -> gap.start().offset(), gap -> gap.end().offset())
                .containsExactly(tuple(110L, 200L));
    }

    @Test
    void lateSyncOfALossInvalidatesEarlierConversions() {
        Worker observer = site.startWorker();
        AtomicBoolean invalidated = new AtomicBoolean();
        observer.translator.findGaps(COPY);
        site.advanceSeconds(2);
        observer.translator.setChangeListener((partition, invalid) -> invalidated.compareAndSet(false, invalid));

        recorder.recordLoss(createPosition(200));
        site.advanceSeconds(1);

        assertThat(invalidated).isTrue();
    }
}
