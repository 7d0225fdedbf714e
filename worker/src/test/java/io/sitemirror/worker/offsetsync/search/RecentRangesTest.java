package io.sitemirror.worker.offsetsync.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.offsetsync.map.OffsetRange;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecentRangesTest {
    private final List<OffsetRange> ranges = IntStream.range(0, 100)
            .mapToObj(index -> new OffsetRange(10L * index, 10L * index + 3, (1L << 40) + 20L * index, 7, index - 90))
            .toList();

    @Test
    void keepsTheLatestClosedRangesOfOverlappingMaps() {
        RecentRanges recentRanges = new RecentRanges(new RecentRanges.Budget(1_000, 20));
        for (int endIndex = 10; endIndex <= ranges.size(); endIndex += 5) {
            recentRanges.addRanges(ranges.subList(endIndex - 10, endIndex));
        }

        assertThat(recentRanges).hasSizeBetween(15, 20).isEqualTo(ranges.subList(99 - recentRanges.size(), 99));
    }

    @Test
    void sharesTheBudgetBetweenCopies() {
        RecentRanges.Budget budget = new RecentRanges.Budget(20, 20);
        RecentRanges first = new RecentRanges(budget);
        RecentRanges second = new RecentRanges(budget);
        first.addRanges(ranges);
        second.addRanges(ranges);
        assertThat(second).isEmpty();

        first.clear();
        second.addRanges(ranges);
        assertThat(second).endsWith(ranges.get(98));
    }

    @Test
    void omitsARangeThatIsTooLongToPack() {
        RecentRanges recentRanges = new RecentRanges(new RecentRanges.Budget(20, 20));
        OffsetRange shortRange = new OffsetRange(65_536, 65_536, 70_000, 65_535, 0);

        recentRanges.addRanges(List.of(
                new OffsetRange(0, 0, 0, 65_536, 0), shortRange, new OffsetRange(131_071, 131_071, 200_000, 1, 0)));

        assertThat(recentRanges).containsExactly(shortRange);
    }
}
