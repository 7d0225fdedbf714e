package io.sitemirror.worker.sink.tombstone;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RepairBudgetTest {
    private final RepairBudget budget = new RepairBudget(1_000);

    @Test
    void scanThatRanOutOfMemoryIsRepeatedOnceOthersHaveReleasedTheirs() {
        RepairBudget.Reservation first = budget.startScan();
        RepairBudget.Reservation second = budget.startScan();
        assertThat(first.resize(600)).isTrue();
        assertThat(second.resize(500)).isFalse();
        assertThat(second.isTooLarge()).isFalse();
        second.release();

        first.finishScan();
        assertThat(budget.mayStartScan(true)).isFalse();
        first.resize(250);
        assertThat(budget.mayStartScan(true)).isTrue();

        RepairBudget.Reservation retry = budget.startScan();
        assertThat(retry.resize(750)).isTrue();
        assertThat(retry.resize(751)).isFalse();
        assertThat(retry.isTooLarge()).isTrue();
    }
}
