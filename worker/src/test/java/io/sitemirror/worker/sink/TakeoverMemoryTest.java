package io.sitemirror.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.feed.PackedRecords;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Flow control bounds only the records that are not appended yet, so a sink must retain no others. */
class TakeoverMemoryTest {
    private final SinkFixture fixture = new SinkFixture(new Random(1), 16, 8);

    @Test
    void firstBatchAfterAClaimIsNotRetained() {
        SinkFixture.Worker formerOwner = fixture.startOwner();
        copyRecords();
        formerOwner.process().kill();
        List<WeakReference<PackedRecords>> blocks = new ArrayList<>();
        fixture.origin.blockObserver = records -> blocks.add(new WeakReference<>(records));
        fixture.startOwner();
        copyRecords();
        fixture.advanceMillis(60_000);

        System.gc();
        assertThat(blocks).isNotEmpty();
        assertThat(blocks.stream().filter(block -> !block.refersTo(null)).count())
                .as("retained blocks")
                .isZero();
        copyRecords();
    }

    private void copyRecords() {
        fixture.appendToAllPartitions(2);
        fixture.advanceMillis(10_000);
        fixture.assertCopiesComplete();
    }
}
