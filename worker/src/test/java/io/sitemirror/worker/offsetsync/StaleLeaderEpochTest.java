package io.sitemirror.worker.offsetsync;

import static io.sitemirror.worker.offsetsync.SimulatedSyncSite.COPY;
import static io.sitemirror.worker.offsetsync.SimulatedSyncSite.ORIGIN;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import java.util.List;
import org.apache.kafka.common.header.Header;
import org.junit.jupiter.api.Test;

class StaleLeaderEpochTest extends SyncScenario {
    @Test
    void staleEpochAtTheOriginTranslatesExactly() {
        appendOriginRecords(100);
        origin.electLeader();
        appendOriginRecords(100);

        assertThat(convertCommit(ORIGIN, 180, 0))
                .isEqualTo(new ConvertedCommit(new OriginPosition(origin.getTopicId(), 1, 180), true, null));
    }

    @Test
    void staleEpochInACopyTranslatesExactly() {
        copy.electLeader();
        copyRecords(110, 200);

        assertThat(convertCommit(COPY, 81, 0)).isEqualTo(new ConvertedCommit(createPosition(180), true, List.of()));
    }

    @Test
    void commitBeforeTheReplacementOfALostTailKeepsItsEpoch() {
        appendOriginRecords(150);
        long commitMs = site.scheduler.getCurrentTimeMillis();
        site.advanceSeconds(1);
        origin.truncate(100);
        appendOriginRecords(100);

        ConvertedCommit commit = site.translate(translator -> translator.convertCommit(ORIGIN, 150, 0, commitMs));

        assertThat(commit).isEqualTo(new ConvertedCommit(createPosition(150), false, null));
    }

    @Test
    void observedTruncationKeepsTheEpochUntilEveryConsumerHasPolled() {
        appendOriginRecords(150);
        for (int count = 0; count < 4; count++) {
            convertAtSink(120);
        }
        origin.truncate(100);
        appendOriginRecords(100);

        assertThat(convertAtSink(150).position()).isEqualTo(createPosition(150));
        site.advanceSeconds(300);
        assertThat(convertAtSink(180).position()).isEqualTo(new OriginPosition(origin.getTopicId(), 1, 180));
    }

    private ConvertedCommit convertAtSink(long offset) {
        long timestampMs = site.scheduler.getCurrentTimeMillis();
        sink.requestUpdate();
        for (int count = 0; count < 4; count++) {
            sink.translator.convertCommit(ORIGIN, offset, 0, timestampMs);
            site.advanceSeconds(1);
        }
        return sink.translator.convertCommit(ORIGIN, offset, 0, timestampMs);
    }

    private void appendOriginRecords(int count) {
        for (int index = 0; index < count; index++) {
            origin.appendRecords(
                    List.of(new LogRecord(0, site.scheduler.getCurrentTimeMillis(), null, null, new Header[0])));
        }
    }
}
