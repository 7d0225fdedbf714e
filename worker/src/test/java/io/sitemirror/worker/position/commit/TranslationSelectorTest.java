package io.sitemirror.worker.position.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.offsetsync.LocalPosition;
import io.sitemirror.worker.offsetsync.OffsetTranslator;
import io.sitemirror.worker.offsetsync.OriginGap;
import io.sitemirror.worker.position.model.Checkpoint;
import io.sitemirror.worker.position.model.CheckpointVersion;
import io.sitemirror.worker.position.model.CommitDetails;
import io.sitemirror.worker.position.model.Lineage;
import io.sitemirror.worker.position.state.MirrorScope;
import io.sitemirror.worker.position.state.PositionState;
import io.sitemirror.worker.position.state.ShardState;
import io.sitemirror.worker.position.state.WaitingPositions;
import io.sitemirror.worker.testing.ManualScheduler;
import io.sitemirror.worker.testing.TestConfigs;
import io.sitemirror.worker.topic.TopicCatalog;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TranslationSelectorTest {
    private static final Uuid FORMER_TOPIC_ID = new Uuid(1, 1);
    private static final Uuid TOPIC_ID = new Uuid(2, 2);

    /** Harbor's copy of the former topic ends at offset 10, and the group had left that topic at North at offset 20. */
    @ParameterizedTest
    @CsvSource({"false, 20", "true, 10"})
    void gapOfAFormerTopicOmitsWhatTheGroupHasReadSinceItsLastRewind(boolean rewound, long expectedGapStart) {
        MirrorScope scope = MirrorScope.of("east", TestConfigs.createThreeSites(""), TopicCatalog.NOT_LOADED);
        ShardState state = new ShardState(scope, new ManualScheduler(), new WaitingPositions());
        PositionState position = state.findOrCreatePosition("billing", new TopicPartition("north.orders", 0));
        CheckpointVersion atNorth = CheckpointVersion.startRun(List.of(), "north", Lineage.ROOT, 1_000);
        CheckpointVersion atHarbor = rewound
                ? CheckpointVersion.createRewind(List.of(atNorth), "harbor", Lineage.ROOT, 2_000)
                : CheckpointVersion.startRun(List.of(atNorth), "harbor", Lineage.ROOT, 2_000);
        Checkpoint latest = createCheckpoint(atHarbor, 10);
        state.mergeCheckpoint(position, createCheckpoint(atNorth, 20));
        state.mergeCheckpoint(position, latest);

        LocalPosition translation =
                new TranslationSelector(state, new GapStartTranslator()).findLocalPosition(position, latest);

        assertThat(translation.offset()).isEqualTo(expectedGapStart);
    }

    private static Checkpoint createCheckpoint(CheckpointVersion version, long formerEndOffset) {
        OriginGap gap = new OriginGap(
                new OriginPosition(FORMER_TOPIC_ID, 0, formerEndOffset), new OriginPosition(TOPIC_ID, -1, 0));
        return new Checkpoint(
                version.withDetails(new CommitDetails(null, true, List.of(gap))),
                new OriginPosition(TOPIC_ID, 0, 5),
                "");
    }

    /** Translates a position to the start of its first gap. */
    private static final class GapStartTranslator implements OffsetTranslator {
        @Override
        public LocalPosition toLocal(TopicPartition partition, OriginPosition position, List<OriginGap> gaps) {
            return new LocalPosition(gaps.get(0).start().offset(), LocalPosition.Kind.BEFORE_GAP);
        }

        @Override
        public LocalPosition toLocal(TopicPartition partition, OriginPosition position) {
            return new LocalPosition(position.offset(), LocalPosition.Kind.EXACT);
        }

        @Override
        public OriginPosition toOrigin(TopicPartition partition, long offset, int leaderEpoch) {
            return new OriginPosition(TOPIC_ID, leaderEpoch, offset);
        }

        @Override
        public boolean isTopicCurrent(TopicPartition partition, long nanoTime) {
            return true;
        }

        @Override
        public long findLogStart(TopicPartition partition) {
            return 0;
        }

        @Override
        public long findLogEnd(TopicPartition partition, long nanoTime) {
            return 100;
        }

        @Override
        public void setChangeListener(ChangeListener listener) {}
    }
}
