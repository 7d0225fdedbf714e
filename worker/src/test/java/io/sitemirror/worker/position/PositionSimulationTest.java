package io.sitemirror.worker.position;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.offsetsync.LocalPosition;
import io.sitemirror.worker.offsetsync.OffsetTranslator;
import io.sitemirror.worker.testing.Seeds;
import io.sitemirror.worker.testing.SimulatedProcess;
import java.time.Duration;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** Runs the production classes of three sites under kills, pauses, cuts, lost requests and markers, moves, rewinds and clock skew. */
class PositionSimulationTest {
    @Test
    void positionsNeverSkipAndBecomeFresh() {
        Seeds.runAll(seed -> new Run(seed, UnaryOperator.identity()).runEpisodes());
    }

    @Test
    void detectsRemovalOfClamping() {
        assertThatThrownBy(() ->
                        IntStream.range(0, 20).forEach(seed -> new Run(seed, UnclampedTranslator::new).runEpisodes()))
                .hasMessageContaining("points past the copy");
    }

    private record UnclampedTranslator(OffsetTranslator delegate) implements OffsetTranslator {
        @Override
        public OriginPosition toOrigin(TopicPartition partition, long offset, int leaderEpoch) {
            return delegate.toOrigin(partition, offset, leaderEpoch);
        }

        @Override
        public LocalPosition toLocal(TopicPartition partition, OriginPosition position) {
            long clampedOffset = delegate.toLocal(partition, position).offset();
            return new LocalPosition(
                    clampedOffset
                            + position.offset()
                            - toOrigin(partition, clampedOffset, -1).offset(),
                    LocalPosition.Kind.EXACT);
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
        private final Map<String, SimulatedConsumer> consumers = new TreeMap<>();
        private final SimulatedMesh mesh;
        private final Random random;

        Run(long seed, UnaryOperator<OffsetTranslator> translatorDecorator) {
            mesh = new SimulatedMesh(seed, translatorDecorator);
            random = mesh.random;
            consumers.put("subscriber", new SimulatedConsumer("subscriber", mesh, drawSite(), true));
            consumers.put("assigner-a", new SimulatedConsumer("assigner-a", mesh, drawSite(), false));
            for (SimulatedSite site : mesh.sites) {
                site.coordinator.listener = (commit, recordOffset, replacesOffset) ->
                        consumers.get(commit.group()).checkTranslation(site, commit, recordOffset, replacesOffset);
            }
        }

        void runEpisodes() {
            mesh.advanceSeconds(3);
            runSteadyState();
            if (random.nextBoolean()) {
                runArbitraryMoves();
            }
            runSingleMove();
            if (random.nextBoolean()) {
                runSingleMove();
            }
            moveUnderFaults();
            mesh.advanceSeconds(10);
            consumers.values().forEach(SimulatedConsumer::checkLastRewind);
        }

        /** The order of all commits is causal, so every site must converge without any further commit. */
        private void runSingleMove() {
            runFaultySteps(false);
            SimulatedSite darkSite = random.nextBoolean() ? drawSite() : null;
            if (darkSite != null) {
                darkSite.stopSite();
            }
            for (SimulatedConsumer consumer : consumers.values()) {
                SimulatedSite target = Stream.generate(this::drawSite)
                        .filter(site -> !site.equals(darkSite))
                        .findFirst()
                        .orElseThrow();
                consumer.moveTo(target, consumer.getSite().equals(darkSite));
            }
            runFaultySteps(true);
            mesh.restoreAll();
            copyAllRecords();
            mesh.advanceSeconds(10);
            consumers.values().forEach(SimulatedConsumer::checkFreshness);
            consumers.values().forEach(SimulatedConsumer::expireMembers);
            runSteadyState();
            mesh.sites.forEach(site -> assertThat(site.getProblemKinds()).isEmpty());
        }

        /** Moves outrun checkpoints, so commits are concurrent and may be taken for independent consumers. */
        private void runArbitraryMoves() {
            moveUnderFaults();
            mesh.advanceSeconds(7);
            // The next commit can start a conflict, so it must precede the resolution.
            for (int retryCount = 0;
                    retryCount < 10 && consumers.values().stream().anyMatch(SimulatedConsumer::isWaitingForPositions);
                    retryCount++) {
                mesh.simulation.advanceTime(Duration.ofMillis(20));
            }
            commitProgress();
            consumers.values().forEach(SimulatedConsumer::resolveConflicts);
            runSteadyState();
        }

        private void moveUnderFaults() {
            for (int moveCount = 0; moveCount < 4; moveCount++) {
                runFaultySteps(true);
                consumers.values().forEach(consumer -> consumer.moveTo(drawSite(), false));
            }
            mesh.restoreAll();
        }

        private void runSteadyState() {
            commitProgress();
            consumers.values().forEach(SimulatedConsumer::checkFreshness);
        }

        private void commitProgress() {
            copyAllRecords();
            consumers.values().forEach(consumer -> consumer.consumeRecords(1));
            mesh.advanceSeconds(2);
        }

        private void copyAllRecords() {
            for (SimulatedSite origin : mesh.sites) {
                long endOffset = origin.getEndOffset(origin.name) + 10;
                mesh.sites.forEach(site -> site.setEndOffset(origin.name, endOffset));
            }
        }

        private void runFaultySteps(boolean allowRewinds) {
            for (int stepCount = random.nextInt(8); stepCount > 0; stepCount--) {
                injectFault(drawSite());
                mesh.sites.forEach(this::produceAndCopyRecords);
                for (SimulatedConsumer consumer : consumers.values()) {
                    if (allowRewinds && random.nextInt(8) == 0) {
                        consumer.rewindPositions();
                    } else {
                        consumer.consumeRecords(0);
                    }
                }
                mesh.simulation.advanceTime(Duration.ofMillis(random.nextInt(1_500)));
                mesh.advanceSeconds(0);
            }
        }

        private void produceAndCopyRecords(SimulatedSite origin) {
            long endOffset = origin.getEndOffset(origin.name) + random.nextInt(20);
            origin.setEndOffset(origin.name, endOffset);
            for (SimulatedSite site : mesh.sites) {
                if (mesh.isConnected(origin, site)) {
                    site.setEndOffset(
                            origin.name, Math.min(endOffset, site.getEndOffset(origin.name) + random.nextInt(10)));
                }
            }
        }

        private void injectFault(SimulatedSite site) {
            SimulatedProcess process = site.workers.get(random.nextInt(2)).process;
            switch (random.nextInt(10)) {
                case 0 -> process.kill();
                case 1 -> process.pause();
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
