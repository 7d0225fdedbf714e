package io.sitemirror.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.offsetsync.SimulatedOffsetSyncs;
import io.sitemirror.worker.sink.status.PartitionProblems;
import io.sitemirror.worker.status.Problem;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.testing.Seeds;
import io.sitemirror.worker.testing.SimulatedLog;
import io.sitemirror.worker.testing.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The production sink and offset syncs take over a copy whose stored leader epoch is deleted. The origin retains 60 s. */
class HiddenTruncationTest {
    private static final int FENCE = 1;
    private static final int CLAIM = 2;

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void copiesTheLostRecordsAgainIfAClaimTookTheirOffsets(int lostCount) {
        History history = new History(CLAIM);
        history.loseRecords(lostCount);
        history.runOwnerWithoutStoring(0);
        history.deleteCopy();

        history.runOwner();

        history.fixture.assertCopiesComplete();
        assertThat(history.getProblemKinds())
                .contains(PartitionProblems.COPY_TRUNCATED)
                .doesNotContain(PartitionProblems.COPY_UNVERIFIED);
    }

    @Test
    void writesNoFenceOverLostRecordsUntilTheirLossIsStored() {
        History history = new History(FENCE);
        history.loseRecords(1);
        history.runOwnerWithoutStoring(0);
        history.deleteCopy();
        history.runOwner();

        history.fixture.assertCopiesComplete();
        assertThat(history.getProblemKinds())
                .contains(PartitionProblems.COPY_TRUNCATED)
                .doesNotContain(PartitionProblems.COPY_UNVERIFIED);
    }

    @ParameterizedTest
    @ValueSource(ints = {FENCE, CLAIM})
    void newOwnerReportsALossThatTheLogShows(int shardCount) {
        History history = new History(shardCount);
        history.loseRecords(2);

        history.runOwner();

        history.fixture.assertCopiesComplete();
        assertThat(history.getProblemKinds()).containsExactly(PartitionProblems.COPY_TRUNCATED);
    }

    @Test
    void reportsNothingAfterACleanElectionThatTheProducerStateConfirms() {
        History history = new History(FENCE);
        history.copy.electLeader();
        history.deleteCopy();

        history.runOwner();

        history.fixture.assertCopiesComplete();
        assertThat(history.getProblemKinds()).isEmpty();
    }

    /** Without a producer state, a takeover writes several markers. */
    @ParameterizedTest
    @CsvSource({"1, false", "1, true", "2, false", "2, true"})
    void reportsNothingForAnIdleCopyThatRetentionHasEmptied(int shardCount, boolean statesExpire) {
        History history = new History(shardCount);
        if (statesExpire) {
            history.fixture.cluster.setProducerExpiration(Duration.ofSeconds(60));
        }
        for (int restart = 0; restart < 3; restart++) {
            history.runOwner();
            history.fixture.advanceMillis(61_000);
            history.fixture.cluster.expireProducers();
            history.copy.electLeader();
            history.deleteCopy();
        }

        history.runOwner();

        history.fixture.assertCopiesComplete();
        assertThat(history.getProblemKinds()).isEmpty();
    }

    @Test
    void losesNoRecord() {
        Seeds.runAll(seed -> {
            Random random = new Random(new SplittableRandom(seed).nextLong());
            History history = new History(random.nextBoolean() ? FENCE : CLAIM);
            for (int owner = random.nextInt(3); owner > 0; owner--) {
                for (int count = random.nextInt(4); count > 0; count--) {
                    history.fixture.origin.appendRecord(
                            0, random.nextInt(4) == 0 ? 1_000 : history.fixture.simulation.getCurrentTimeMillis(), 10);
                }
                history.runOwner();
            }
            history.loseRecords(random.nextInt(7));
            for (int owner = random.nextInt(3); owner > 0; owner--) {
                history.runOwnerWithoutStoring(random.nextInt(3));
            }
            history.deleteCopy();

            history.runOwner();

            assertThat(history.fixture.getCopiedHeaders(0)).containsAll(history.fixture.getExpectedHeaders(0));
        });
    }

    /** Starts with five copied and stored records, and no running worker. */
    private static final class History {
        final SinkFixture fixture;
        final SimulatedLog copy;
        private boolean storesSyncs = true;

        /** A worker that gets several shards at once claims their partitions. */
        History(int shardCount) {
            fixture = new SinkFixture(new Random(1), shardCount, shardCount);
            copy = fixture.getLog(0);
            fixture.contextDecorator = this::useProductionSyncs;
            SinkFixture.Worker owner = fixture.startOwner();
            for (int index = 0; index < 5; index++) {
                fixture.appendToAllPartitions(1);
                fixture.advanceMillis(3_000);
            }
            killWorker(owner);
        }

        void runOwner() {
            SinkFixture.Worker owner = fixture.startOwner();
            fixture.advanceMillis(15_000);
            killWorker(owner);
        }

        /** Kills the owner once it has written its marker and at least {@code recordCount} records, or after 3 s. */
        void runOwnerWithoutStoring(int recordCount) {
            storesSyncs = false;
            long expectedEndOffset = copy.getEndOffset() + 1 + recordCount;
            SinkFixture.Worker owner = fixture.startOwner();
            for (int elapsedMs = 0; elapsedMs < 3_000 && copy.getEndOffset() < expectedEndOffset; elapsedMs++) {
                fixture.advanceMillis(1);
            }
            killWorker(owner);
            storesSyncs = true;
        }

        void loseRecords(int count) {
            copy.truncate(Math.max(0, copy.getEndOffset() - count));
        }

        void deleteCopy() {
            copy.deleteRecordsBefore(copy.getEndOffset());
            copy.deleteEpochsBeforeStart();
        }

        List<String> getProblemKinds() {
            return fixture.problems.getProblems().stream().map(Problem::kind).toList();
        }

        private void killWorker(SinkFixture.Worker worker) {
            worker.process().kill();
            worker.task().close();
            fixture.advanceMillis(1_000);
        }

        private SinkContext useProductionSyncs(SinkContext context) {
            SimulatedProcess process = (SimulatedProcess) context.scheduler();
            boolean stores = storesSyncs;
            SimulatedOffsetSyncs syncs =
                    new SimulatedOffsetSyncs(
                            fixture.cluster, process, context.reader(), fixture.catalog, new ProblemRegistry()) {
                        @Override
                        public void append(
                                TopicPartition partition, byte[] key, byte[] value, Consumer<Exception> onCompletion) {
                            if (stores) {
                                super.append(partition, key, value, onCompletion);
                            }
                        }
                    };
            return new SinkContext(
                    process,
                    context.producer(),
                    context.transactions(),
                    context.reader(),
                    context.feed(),
                    context.peers(),
                    context.copies(),
                    syncs.recorder,
                    context.requirements(),
                    context.prefixAuditor(),
                    context.membership(),
                    context.problems());
        }
    }
}
