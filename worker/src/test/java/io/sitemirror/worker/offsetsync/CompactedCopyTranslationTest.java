package io.sitemirror.worker.offsetsync;

import static io.sitemirror.worker.offsetsync.SimulatedSyncSite.COPY;
import static io.sitemirror.worker.offsetsync.SimulatedSyncSite.ORIGIN;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.testing.KnownBug;
import io.sitemirror.worker.topic.OriginTopic;
import io.sitemirror.worker.topic.RemoteTopic;
import io.sitemirror.worker.topic.TopicCatalog;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** From offset 12 on, copy offset {@code n} holds origin offset {@code 200 + 2 * n}. */
class CompactedCopyTranslationTest extends SyncScenario {
    @Test
    void rewindIntoACompactedRangeIsExactAfterATakeover() {
        copyAndCompact(1);
        sink.process.kill();
        copy.electLeader();
        takeOver();

        for (long offset : List.of(21L, 522L, 523L, 524L, 1_500L, 2_900L)) {
            assertThat(convertCommit(COPY, offset, -1)).isEqualTo(createCommit(offset, true));
        }
    }

    @Test
    void rewindBeyondTheBudgetIsEarlyAndInexact() {
        copyAndCompact(10_000);

        assertThat(convertCommit(COPY, 2_500, -1)).isEqualTo(createCommit(2_500, true));
        assertThat(convertCommit(COPY, 500, -1)).isEqualTo(createCommit(20, false));
    }

    @Test
    void rewindBeyondTheBudgetRepeatsNoRecord() {
        copyAndCompact(10_000);

        KnownBug.expectFailure(
                "rewind-into-compaction-gap",
                "offset=239]",
                () -> assertThat(convertCommit(COPY, 500, -1).position())
                        .as("converted position")
                        .isEqualTo(createCommit(500, true).position()));
    }

    @Test
    void ignoresArchivedRangesOfALostTail() {
        copyAndCompact(1);
        sink.process.kill();
        copy.truncate(20);
        takeOver();
        site.syncWritesLost = true;
        copyRecords(239, 2_000);
        copy.compact(record -> record.offset() >= 20 && record.offset() < 1_700);

        assertThat(convertCommit(COPY, 1_000, -1)).isEqualTo(createCommit(20, false));
    }

    private ConvertedCommit createCommit(long copyOffset, boolean exact) {
        return new ConvertedCommit(createPosition(199 + 2 * copyOffset), exact, List.of());
    }

    private void copyAndCompact(int partitionCount) {
        OriginTopic originTopic = new OriginTopic(
                "north", ORIGIN.topic(), origin.getTopicId(), partitionCount, Map.of("cleanup.policy", "compact"));
        RemoteTopic topic =
                new RemoteTopic(originTopic, COPY.topic(), copy.getTopicId(), partitionCount, 1 << 20, true);
        site.catalog.set(new TopicCatalog(true, Map.of(), Map.of(COPY.topic(), topic), Map.of()));
        recorder.close();
        takeOver();
        for (long offset = 12; offset < 3_000; offset++) {
            copyRecords(200 + 2 * offset, 201 + 2 * offset);
        }
        site.advanceSeconds(11);
        copy.compact(record -> record.offset() >= 20 && record.offset() < 2_950);
        site.compactSyncLog();
    }
}
