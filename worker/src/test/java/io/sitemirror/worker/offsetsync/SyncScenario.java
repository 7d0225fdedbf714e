package io.sitemirror.worker.offsetsync;

import static io.sitemirror.worker.offsetsync.SimulatedSyncSite.COPY;
import static io.sitemirror.worker.offsetsync.SimulatedSyncSite.ORIGIN;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginHeader;
import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.offsetsync.SimulatedSyncSite.Worker;
import io.sitemirror.worker.offsetsync.store.SyncTopic;
import io.sitemirror.worker.testing.SimulatedLog;
import java.util.List;
import java.util.Random;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.junit.jupiter.api.BeforeEach;

/** Each test starts with a copy that holds a fence marker and, at offsets 1 to 10, the origin offsets 100 to 109. */
abstract class SyncScenario {
    final SimulatedSyncSite site = new SimulatedSyncSite(new Random(0));
    final SimulatedLog copy = site.cluster.getLog(COPY);
    final SimulatedLog origin = site.cluster.getLog(ORIGIN);
    Worker sink;
    PartitionRecorder recorder;

    @BeforeEach
    void copyTenRecords() {
        takeOver();
        assertThat(recorder.getResumePosition()).isNull();
        recorder.recordStart(createPosition(100));
        copyRecords(100, 110);
        site.advanceSeconds(1);
    }

    void takeOver() {
        recorder = null;
        sink = site.startWorker();
        sink.takeOver(opened -> recorder = opened);
        site.advanceSeconds(1);
    }

    /** Deletes the syncs while no worker runs, so that the takeover rebuilds the map from headers. */
    void loseSyncs() {
        site.workers.forEach(worker -> worker.process.kill());
        site.advanceSeconds(2);
        site.cluster.createTopic(SyncTopic.NAME, SyncTopic.PARTITION_COUNT);
        takeOver();
    }

    void copyRecords(long startOffset, long endOffset) {
        for (long offset = startOffset; offset < endOffset; offset++) {
            site.copyRecord(recorder, new OriginHeader(origin.getTopicId(), 0, offset));
        }
    }

    OriginPosition createPosition(long offset) {
        return new OriginPosition(origin.getTopicId(), 0, offset);
    }

    LocalPosition toLocal(long originOffset) {
        return site.translate(translator -> translator.toLocal(COPY, createPosition(originOffset)));
    }

    OriginPosition toOrigin(long offset, int leaderEpoch) {
        return site.translate(translator -> translator.toOrigin(COPY, offset, leaderEpoch));
    }

    ConvertedCommit convertCommit(TopicPartition partition, long offset, int leaderEpoch) {
        long timestampMs = site.scheduler.getCurrentTimeMillis();
        return site.translate(translator -> translator.convertCommit(partition, offset, leaderEpoch, timestampMs));
    }

    ConvertedCommit convertCommitAfter(
            TopicPartition partition, long offset, int leaderEpoch, ConvertedCommit... previous) {
        int staleEpoch = previous.length == 0 ? -1 : previous[0].staleEpoch();
        long timestampMs = site.scheduler.getCurrentTimeMillis();
        return site.translate(translator -> translator.convertCommit(
                partition, offset, leaderEpoch, timestampMs, staleEpoch, () -> List.of(previous)));
    }

    LocalPosition translateCommit(TopicPartition partition, ConvertedCommit commit) {
        return site.translate(translator -> translator.toLocal(partition, commit.position(), commit.gaps()));
    }

    ConvertedCommit createOriginCommit(long offset) {
        return new ConvertedCommit(createPosition(offset), true, null);
    }

    void produceRecords(int count) {
        for (int index = 0; index < count; index++) {
            origin.appendRecords(List.of(new LogRecord(0, 0, null, null, new Header[0])));
        }
    }
}
