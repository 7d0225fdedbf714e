package io.sitemirror.worker.position.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.client.OriginPosition;
import io.sitemirror.worker.position.core.TranslationState;
import io.sitemirror.worker.position.session.ShardPosition;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class WriteOrderTest {
    /** A write that is its own position. */
    private record Write(String getGroupName, TranslationState getTranslationState)
            implements OffsetWrite, ShardPosition {
        @Override
        public ShardPosition position() {
            return this;
        }

        @Override
        public TopicPartition getPartition() {
            return new TopicPartition("north.orders", 0);
        }

        @Override
        public long getCommittedOffset() {
            return NO_OFFSET;
        }

        @Override
        public long getOffset() {
            return 0;
        }

        @Override
        public String getMetadata() {
            return "";
        }

        @Override
        public @Nullable OriginPosition getUnclamped() {
            return null;
        }

        @Override
        public String getSource() {
            return "north";
        }
    }

    @Test
    void pendingPositionPrecedesOthersUntilTheyWereUnsentTwice() {
        Write unsent = new Write("unsent", TranslationState.EXACT);
        Write latest = new Write("latest", TranslationState.EXACT);
        Write pending = new Write("pending", TranslationState.PENDING);
        List<OffsetWrite> writes = List.of(unsent, latest, pending);
        WriteOrder order = new WriteOrder();

        order.recordUnsent(List.of(unsent.position()));
        assertThat(order.sortWrites(writes)).containsExactly(pending, unsent, latest);

        order.recordUnsent(List.of(unsent.position(), latest.position()));
        assertThat(order.sortWrites(writes)).containsExactly(unsent, pending, latest);
    }

    @Test
    void unsentPositionKeepsItsRankDuringALookup() {
        Write pending = new Write("pending", TranslationState.PENDING);
        Write other = new Write("other", TranslationState.CLAMPED);
        WriteOrder order = new WriteOrder();
        order.recordUnsent(List.of(pending.position()));

        for (int count = 0; count < 3; count++) {
            order.sortWrites(List.of(other));
            order.recordUnsent(List.of(other.position()));
        }

        assertThat(order.sortWrites(List.of(other, pending))).containsExactly(pending, other);
    }
}
