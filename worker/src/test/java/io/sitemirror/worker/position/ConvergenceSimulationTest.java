package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.offsetsync.LocalPosition;
import io.sitemirror.worker.offsetsync.OffsetTranslator;
import java.time.Duration;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** After random faults and moves, every site has exactly the next commit within 2 s, where P5 alone allows 10 s. */
class ConvergenceSimulationTest {
    private static final String GROUP = "billing";
    private static final String ORIGIN = "north";
    private static final int SEED_COUNT = 100;

    @Test
    void everySiteHasTheNextCommitWithinTwoSeconds() {
        LongStream.range(0, SEED_COUNT).forEach(seed -> new Run(seed, UnaryOperator.identity()).runEpisodes());
    }

    @Test
    void detectsRemovalOfClamping() {
        assertThatThrownBy(() ->
                        LongStream.range(0, 20).forEach(seed -> new Run(seed, UnclampedTranslator::new).runEpisodes()))
                .hasMessageContaining("is within the copy");
    }

    private record UnclampedTranslator(OffsetTranslator delegate) implements OffsetTranslator {
        @Override
        public OriginPosition toOrigin(TopicPartition partition, long offset, int leaderEpoch) {
            return delegate.toOrigin(partition, offset, leaderEpoch);
        }

        @Override
        public LocalPosition toLocal(TopicPartition partition, OriginPosition position) {
            long clampedOffset = delegate.toLocal(partition, position).offset();
            long missingCount =
                    position.offset() - toOrigin(partition, clampedOffset, -1).offset();
            return new LocalPosition(clampedOffset + missingCount, LocalPosition.Kind.EXACT);
        }

        @Override
        public long findLogStart(TopicPartition partition) {
            return delegate.findLogStart(partition);
        }

        @Override
        public long findLogEnd(TopicPartition partition, long nanoTime) {
            return delegate.findLogEnd(partition, nanoTime);
        }

        @Override
        public boolean isTopicCurrent(TopicPartition partition, long nanoTime) {
            return delegate.isTopicCurrent(partition, nanoTime);
        }

        @Override
        public void setChangeListener(ChangeListener listener) {
            delegate.setChangeListener(listener);
        }
    }

    private static final class Run {
        private final long seed;
        private final SimulatedMesh mesh;
        private final Random random;
        private final SimulatedSite origin;
        private SimulatedSite activeSite;
        private long maxCommit;

        Run(long seed, UnaryOperator<OffsetTranslator> translatorDecorator) {
            this.seed = seed;
            mesh = new SimulatedMesh(seed, translatorDecorator);
            random = mesh.random;
            origin = mesh.sites.get(0);
            activeSite = drawSite();
            for (SimulatedSite site : mesh.sites) {
                site.coordinator.listener = (commit, recordOffset, replacesOffset) -> {
                    String originName = site.getOrigin(commit.partition());
                    assertThat(commit.offset() - site.getShift(originName))
                            .as("seed %d: %s at %s is within the copy and the commits", seed, commit, site.name)
                            .isLessThanOrEqualTo(Math.min(site.getEndOffset(originName), maxCommit));
                };
            }
        }

        void runEpisodes() {
            mesh.advanceSeconds(3);
            checkNextCommit();
            for (int episode = 0; episode < 2; episode++) {
                runFaultySteps();
                activeSite = drawSite();
                runFaultySteps();
                mesh.restoreAll();
                mesh.advanceSeconds(10);
                checkNextCommit();
            }
        }

        private void checkNextCommit() {
            long endOffset = origin.getEndOffset(ORIGIN) + 10;
            mesh.sites.forEach(site -> site.setEndOffset(ORIGIN, endOffset));
            commitPosition(endOffset - 1);
            mesh.advanceSeconds(2);
            for (SimulatedSite site : mesh.sites) {
                assertThat(site.fetchPosition(GROUP, ORIGIN))
                        .as("seed %d: position at %s", seed, site.name)
                        .isEqualTo(endOffset - 1);
                assertThat(site.getProblemKinds())
                        .as("seed %d: problems at %s", seed, site.name)
                        .isEmpty();
            }
        }

        private void runFaultySteps() {
            long position = activeSite.fetchPosition(GROUP, ORIGIN);
            for (int stepCount = random.nextInt(8); stepCount > 0; stepCount--) {
                injectFault(drawSite());
                produceAndCopyRecords();
                position = Math.min(activeSite.getEndOffset(ORIGIN), position + random.nextInt(20));
                commitPosition(position);
                mesh.simulation.advanceTime(Duration.ofMillis(random.nextInt(1_500)));
                mesh.advanceSeconds(0);
            }
        }

        private void produceAndCopyRecords() {
            long endOffset = origin.getEndOffset(ORIGIN) + random.nextInt(20);
            origin.setEndOffset(ORIGIN, endOffset);
            for (SimulatedSite site : mesh.sites) {
                if (mesh.isConnected(origin, site)) {
                    site.setEndOffset(ORIGIN, Math.min(endOffset, site.getEndOffset(ORIGIN) + random.nextInt(10)));
                }
            }
        }

        private void commitPosition(long position) {
            maxCommit = Math.max(maxCommit, position);
            activeSite.commitPosition(GROUP, ORIGIN, position);
        }

        private void injectFault(SimulatedSite site) {
            switch (random.nextInt(10)) {
                case 0 -> site.workers.get(random.nextInt(2)).process.kill();
                case 1 -> site.workers.get(random.nextInt(2)).process.pause();
                case 2 -> mesh.cutLink(site, drawSite());
                case 3 -> mesh.isolateSite(site);
                case 4 -> site.cluster.setFaultProbability(0.1);
                case 5 -> site.restoreWorkers();
                case 6 -> mesh.restoreAll();
                case 7 -> site.dropMarkers((transactionalId, partition) -> random.nextInt(4) == 0);
                case 8 -> site.restoreMarkers();
                default -> {}
            }
        }

        private SimulatedSite drawSite() {
            return mesh.sites.get(random.nextInt(mesh.sites.size()));
        }
    }
}
