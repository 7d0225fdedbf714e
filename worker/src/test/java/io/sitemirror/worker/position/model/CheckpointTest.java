package io.sitemirror.worker.position.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.offsetsync.OriginGap;
import java.util.List;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.Test;

class CheckpointTest {
    private static final Uuid TOPIC_ID = new Uuid(1, 1);

    @Test
    void advanceFromALostTailIntoItsReplacementIsNoLossOfCommits() {
        OriginPosition tailEnd = new OriginPosition(TOPIC_ID, 1, 400);
        CheckpointVersion version = CheckpointVersion.startRun(List.of(), "east", Lineage.ROOT, 1_000)
                .withDetails(new CommitDetails(
                        null, true, List.of(new OriginGap(tailEnd, new OriginPosition(TOPIC_ID, 0, 100)))));
        Checkpoint advanced = new Checkpoint(version, new OriginPosition(TOPIC_ID, 1, 350), "");

        assertThat(advanced.recoverFrom(new Checkpoint(version, tailEnd, ""))).isEqualTo(advanced);
        assertThat(advanced.withOffset(300).recoverFrom(advanced)).isEqualTo(advanced);
    }
}
