package io.sitemirror.worker.position.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.position.commit.TranslationPlanner.Write;
import io.sitemirror.worker.position.state.MirrorScope;
import io.sitemirror.worker.position.state.ShardState;
import io.sitemirror.worker.position.state.ShardSummary;
import io.sitemirror.worker.position.state.WaitingPositions;
import io.sitemirror.worker.status.ProblemRegistry;
import io.sitemirror.worker.testing.ManualScheduler;
import io.sitemirror.worker.testing.TestConfigs;
import io.sitemirror.worker.topic.TopicCatalog;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class WriteOrderTest {
    private final ShardState state = new ShardState(
            MirrorScope.of("east", TestConfigs.createThreeSites(""), TopicCatalog.NOT_LOADED),
            new ManualScheduler(),
            new WaitingPositions());

    @Test
    void pendingPositionPrecedesOthersUntilTheyWereUnsentTwice() {
        Write unsent = createWrite("unsent");
        Write latest = createWrite("latest");
        Write pending = createWrite("pending");
        new ShardSummary(new ProblemRegistry(), source -> 0).setPending(pending.position());
        List<OffsetWrite> writes = List.of(unsent, latest, pending);
        WriteOrder order = new WriteOrder();

        order.recordUnsent(List.of(unsent.position()));
        assertThat(order.sortWrites(writes)).containsExactly(pending, unsent, latest);

        order.recordUnsent(List.of(unsent.position(), latest.position()));
        assertThat(order.sortWrites(writes)).containsExactly(unsent, pending, latest);
    }

    private Write createWrite(String group) {
        return new Write(state.findOrCreatePosition(group, new TopicPartition("north.orders", 0)), null, null, null, 0);
    }
}
