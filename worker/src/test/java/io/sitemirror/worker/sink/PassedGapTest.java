package io.sitemirror.worker.sink;

import static io.sitemirror.testing.KnownBug.expectFailure;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.history.HistoryPosition;
import io.sitemirror.worker.kafka.fetch.LogRecord;
import io.sitemirror.worker.offsetsync.ConvertedCommit;
import io.sitemirror.worker.offsetsync.LocalPosition;
import io.sitemirror.worker.offsetsync.OffsetTranslator;
import io.sitemirror.worker.sink.ThreeSiteFixture.Site;
import io.sitemirror.worker.status.Incident;
import io.sitemirror.worker.testing.TestConfigs;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Harbor has passed records that the origin has lost while East, which holds them, was unreachable. */
class PassedGapTest {
    private enum Loss {
        /** The origin loses 5 to 11, and Harbor has 0 to 2. */
        TAIL_AFTER_THE_COPY(3),
        /** Harbor has 0 to 7. */
        PARTLY_COPIED_TAIL(8),
        PARTLY_COPIED_TOPIC(3),
        UNKNOWN_TOPIC(0);

        final int copiedCount;

        Loss(int copiedCount) {
            this.copiedCount = copiedCount;
        }
    }

    private static final int LOST_END = 12;

    private final ThreeSiteFixture sites = new ThreeSiteFixture(new Random(1), 1, "delete", true);
    private final OriginHistoryModel partition = new OriginHistoryModel(sites, 0);

    @AfterEach
    void closeSites() {
        sites.close();
    }

    @ParameterizedTest
    @EnumSource
    void copyGetsThePassedRecordsWhenTheirHolderReturns(Loss loss) {
        passRecords(loss, 2);
        sites.network.healAll();
        sites.advanceMillis(40_000);

        partition.checkCopy(sites.east, false);
        partition.checkCopy(sites.harbor, false);
        assertThat(partition.getCopiedNumbers(sites.east)).hasSize(partition.getRecordCount());
        assertThat(sites.harbor.getProblemKinds()).contains(Incident.RECORDS_ONLY_AT_PEER);
        expectFailure(
                "passed-gap-is-not-appended",
                "[harbor]",
                () -> assertThat(partition.getCopiedNumbers(sites.harbor))
                        .as("harbor")
                        .hasSize(partition.getRecordCount()));
    }

    @ParameterizedTest
    @CsvSource({
        "PARTLY_COPIED_TAIL, false",
        "PARTLY_COPIED_TAIL, true",
        "PARTLY_COPIED_TOPIC, false",
        "PARTLY_COPIED_TOPIC, true"
    })
    void copyWaitsAtAProvenLossUntilItsUnreachablePeerReturns(Loss loss, boolean restartsWorkers) {
        loseRecords(loss, 2);
        sites.heal(sites.north, sites.harbor);
        sites.advanceMillis(20_000);
        if (restartsWorkers) {
            sites.harbor.restartWorkers();
            sites.advanceMillis(20_000);
        }
        for (int stepIndex = 0; stepIndex < 100; stepIndex++) {
            sites.advanceMillis(250);
            assertThat(sites.harbor.getProblemKinds()).contains(LongerCopyReporter.LONGER_COPY_AT_PEER);
        }
        assertThat(partition.getCopiedNumbers(sites.harbor)).hasSize(loss.copiedCount);

        sites.network.healAll();
        sites.advanceMillis(40_000);

        assertHarborHasAllRecords();
    }

    @Test
    void copyGetsTheLostTailOfATopicThatIsDeletedDuringItsWait() {
        loseRecords(Loss.PARTLY_COPIED_TAIL, 0);
        sites.heal(sites.north, sites.harbor);
        sites.advanceMillis(20_000);
        sites.deleteOriginTopic();
        List.of(sites.east, sites.harbor).forEach(Site::receiveTopicList);
        sites.network.healAll();
        sites.advanceMillis(90_000);

        assertHarborHasAllRecords();
    }

    @Test
    void copyWaitsBeforeALeaderEpochThatTheOriginHasLost() {
        appendRecords(3);
        sites.advanceMillis(5_000);
        sites.isolate(sites.harbor);
        sites.advanceMillis(4_000);
        partition.getOriginLog().electLeader();
        appendRecords(5);
        sites.advanceMillis(15_000);
        sites.isolate(sites.east);
        partition.loseTail(3, false);
        appendRecords(2);
        sites.heal(sites.north, sites.harbor);
        sites.advanceMillis(30_000);
        sites.network.healAll();
        sites.advanceMillis(40_000);

        assertHarborHasAllRecords();
    }

    @ParameterizedTest
    @ValueSource(strings = {"retention", "flow", "timeout"})
    void waitForAnUnreachablePeerEndsWithAnIncidentOrADecision(String end) {
        loseRecords(Loss.PARTLY_COPIED_TOPIC, 2);
        sites.harbor.setOriginConfig("retention.ms", end.equals("retention") ? "240000" : "-1");
        sites.heal(sites.north, sites.harbor);
        sites.advanceMillis(60_000);
        sites.harbor.restartWorkers();
        sites.advanceMillis(20_000);
        assertThat(partition.getCopiedNumbers(sites.harbor)).hasSize(3);

        if (end.equals("flow")) {
            sites.harbor.config.set(TestConfigs.createThreeSites("flows: [{from: north, to: harbor}]"));
        } else if (end.equals("timeout")) {
            sites.advanceMillis(14 * 60_000);
            assertThat(partition.getCopiedNumbers(sites.harbor)).hasSize(3);
            sites.advanceMillis(30_000);
        }
        sites.advanceMillis(30_000);

        assertThat(partition.getCopiedNumbers(sites.harbor)).containsExactly(0, 1, 2, 12, 13);
        assertThat(sites.harbor.getProblemKinds())
                .filteredOn(kind -> kind.contains("peer") || Incident.PASSED_RECORDS_KINDS.contains(kind))
                .isEqualTo(end.equals("flow") ? List.of() : List.of(Incident.FORMER_TOPIC_UNFINISHED));
    }

    /** One site's outage must not stop another's copy, also after the takeovers that forget when it began. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void copyThatHasBeenCurrentSinceItsPeerWentDarkDoesNotWait(boolean recreates) {
        sites.isolate(sites.east);
        appendRecords(8);
        sites.advanceMillis(10_000);
        sites.north.restartWorkers();
        sites.harbor.restartWorkers();
        sites.advanceMillis(30_000);
        if (recreates) {
            recreateOrigin();
        } else {
            partition.loseTail(5, false);
        }
        appendRecords(2);
        sites.advanceMillis(15_000);

        assertThat(partition.getCopiedNumbers(sites.harbor)).hasSize(10);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void copyThatHasSeenTheDeletionDoesNotWaitAtTheRecreation(boolean restartsWorkers) {
        appendRecords(3);
        sites.advanceMillis(5_000);
        sites.deleteOriginTopic();
        List.of(sites.east, sites.harbor).forEach(Site::receiveTopicList);
        sites.advanceMillis(30_000);
        sites.isolate(sites.east);
        if (restartsWorkers) {
            sites.harbor.restartWorkers();
        }
        sites.advanceMillis(30_000);
        recreateOrigin();
        appendRecords(2);
        sites.advanceMillis(15_000);

        assertThat(partition.getCopiedNumbers(sites.harbor)).hasSize(5);
    }

    private void assertHarborHasAllRecords() {
        partition.checkCopy(sites.harbor, false);
        assertThat(partition.getCopiedNumbers(sites.harbor))
                .hasSize(partition.getRecordCount())
                .isSorted();
        assertThat(sites.harbor.getProblemKinds())
                .doesNotContainAnyElementsOf(Incident.PASSED_RECORDS_KINDS)
                .doesNotContain(LongerCopyReporter.LONGER_COPY_AT_PEER);
    }

    private void recreateOrigin() {
        sites.createOriginTopic();
        partition.startNewTopic();
        List.of(sites.east, sites.harbor).forEach(Site::receiveTopicList);
    }

    /** The history IDs are newer than the backup, so the ID of the lost records 10 to 19 also names their replacement. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void holderSkipsNoReplacementThatItsPeerHasUnderAReusedId(boolean originDark) {
        restoreWithNewerHistoryIds();
        sites.network.healAll();
        if (originDark) {
            sites.isolate(sites.north);
        }
        sites.advanceMillis(30_000);

        partition.checkCopy(sites.east, false);
        assertThat(partition.getCopiedNumbers(sites.east)).hasSize(partition.getRecordCount());
    }

    @Test
    void lostTailDoesNotFollowAReplacementWithAReusedId() {
        restoreWithNewerHistoryIds();
        sites.network.healAll();
        sites.advanceMillis(30_000);

        partition.checkCopy(sites.harbor, false);
        assertThat(partition.getCopiedNumbers(sites.harbor)).isSorted().endsWith(partition.getRecordCount() - 1);
        assertThat(sites.harbor.getProblemKinds()).contains(Incident.RECORDS_ONLY_AT_PEER);
    }

    /** East has the longer lost tail, and Harbor has copied the replacement without it. */
    private void restoreWithNewerHistoryIds() {
        for (int leaderEpoch = 0; leaderEpoch < 3; leaderEpoch++) {
            if (leaderEpoch > 0) {
                partition.getOriginLog().electLeader();
            }
            partition.appendRecords(10);
            sites.advanceMillis(5_000);
        }
        sites.isolate(sites.harbor);
        sites.advanceMillis(4_000);
        partition.appendRecords(5);
        sites.advanceMillis(3_000);
        sites.isolate(sites.east);
        sites.harbor.limitOriginSize();
        sites.north.restartWorker(0, () -> partition.restoreOnlyLog(10, 1));
        sites.north.assignShards(0);
        partition.appendRecords(30);
        sites.heal(sites.north, sites.harbor);
        sites.advanceMillis(30_000);
    }

    /** The replacement is shorter or longer than the lost records. */
    @ParameterizedTest
    @CsvSource({
        "TAIL_AFTER_THE_COPY, 2",
        "TAIL_AFTER_THE_COPY, 10",
        "PARTLY_COPIED_TAIL, 2",
        "PARTLY_COPIED_TAIL, 10",
        "PARTLY_COPIED_TOPIC, 2",
        "UNKNOWN_TOPIC, 2"
    })
    void noTranslationPassesAnUnreadRecord(Loss loss, int replacementCount) {
        passRecords(loss, replacementCount);
        sites.network.healAll();
        sites.advanceMillis(30_000);
        appendRecords(2);
        sites.advanceMillis(15_000);

        assertTranslationsSkipNothing(sites.harbor, sites.east);
        assertTranslationsSkipNothing(sites.east, sites.harbor);
        assertTranslationsSkipNothing(sites.harbor, sites.north);
        assertTranslationsSkipNothing(sites.north, sites.harbor);
    }

    /** Harbor had no answer at its start, and only its former owner knew that. */
    @Test
    void newOwnerAuditsACopyThatHasStartedUnanswered() {
        try (ThreeSiteFixture unidentified = new ThreeSiteFixture(new Random(1), 1, "delete", false)) {
            OriginHistoryModel model = new OriginHistoryModel(unidentified, 0);
            unidentified.isolate(unidentified.harbor);
            model.appendRecords(3);
            unidentified.advanceMillis(5_000);
            unidentified.isolate(unidentified.east);
            unidentified.createOriginTopic();
            model.startNewTopic();
            List.of(unidentified.east, unidentified.harbor).forEach(Site::receiveTopicList);
            model.appendRecords(1);
            unidentified.heal(unidentified.north, unidentified.harbor);
            unidentified.advanceMillis(20_000);
            unidentified.harbor.restartWorkers();
            unidentified.network.healAll();
            unidentified.advanceMillis(40_000);

            assertThat(unidentified.harbor.getProblemKinds()).contains(Incident.RECORDS_ONLY_AT_PEER);
        }
    }

    private void passRecords(Loss loss, int replacementCount) {
        loseRecords(loss, replacementCount);
        sites.harbor.limitOriginSize();
        sites.heal(sites.north, sites.harbor);
        sites.advanceMillis(20_000);
        assertThat(partition.getCopiedNumbers(sites.harbor))
                .endsWith(LOST_END + replacementCount - 1)
                .doesNotContain(LOST_END - 1);
    }

    private void loseRecords(Loss loss, int replacementCount) {
        appendRecords(loss.copiedCount);
        sites.advanceMillis(loss.copiedCount == 0 ? 0 : 5_000);
        sites.isolate(sites.harbor);
        sites.advanceMillis(4_000);
        appendRecords(LOST_END - loss.copiedCount);
        sites.advanceMillis(15_000);
        sites.isolate(sites.east);
        if (loss == Loss.TAIL_AFTER_THE_COPY || loss == Loss.PARTLY_COPIED_TAIL) {
            partition.loseTail(5, false);
        } else {
            recreateOrigin();
        }
        appendRecords(replacementCount);
    }

    private void appendRecords(int count) {
        IntStream.range(0, count).forEach(index -> partition.appendRecords(1));
    }

    /** A group has read {@code source} from its start, and nothing at {@code target}. */
    private void assertTranslationsSkipNothing(Site source, Site target) {
        OffsetTranslator converter = source.workers[0].translator();
        OffsetTranslator translator = target.workers[0].translator();
        for (long offset = 0; offset <= source.getLog(0).getEndOffset(); offset++) {
            long committedOffset = offset;
            long nowMs = sites.simulation.getCurrentTimeMillis();
            ConvertedCommit commit =
                    waitForResult(() -> converter.convertCommit(getPartition(source), committedOffset, -1, nowMs));
            HistoryPosition position = waitForResult(
                    () -> converter.identifyPosition(getPartition(source), committedOffset, commit.position()));
            LocalPosition translation = waitForResult(
                    () -> translator.translatePosition(getPartition(target), position, commit.gaps(), 0, 0));
            assertThat(listNumbersBefore(target, translation.offset()))
                    .as(
                            "records before the translation of offset %d at %s to %s at %s",
                            offset, source.name, translation, target.name)
                    .isSubsetOf(listNumbersBefore(source, offset));
        }
    }

    private TopicPartition getPartition(Site site) {
        return new TopicPartition(site.equals(sites.north) ? ThreeSiteFixture.TOPIC : ThreeSiteFixture.COPY, 0);
    }

    private static List<Integer> listNumbersBefore(Site site, long endOffset) {
        return site.getLog(0).getBatches(0, Integer.MAX_VALUE).stream()
                .flatMap(batch -> batch.readRecords().stream())
                .filter(record -> record.offset() < endOffset)
                .map(LogRecord::value)
                .map(value -> value.getInt(value.position()))
                .toList();
    }

    private <T> T waitForResult(Supplier<T> query) {
        sites.simulation.advanceUntil(() -> query.get() != null, Duration.ofSeconds(30));
        return requireNonNull(query.get());
    }
}
