package io.sitemirror.testbed.checker;

import java.util.concurrent.atomic.LongAdder;

/** Skips and repeats caused by moving a set of groups. The counts are final once the run has finished. */
public final class MoveStatistics {
    final LongAdder groupCount = new LongAdder();
    final LongAdder skipCount = new LongAdder();
    final LongAdder repeatCount = new LongAdder();
    final LongAdder consumerSkipCount = new LongAdder();
    final LongAdder consumerRepeatCount = new LongAdder();

    /** Returns how many groups have fetched their positions at their new site. */
    public long getGroupCount() {
        return groupCount.sum();
    }

    /** Returns the records between the groups' commits and new positions above them. */
    public long getSkipCount() {
        return skipCount.sum();
    }

    /** Returns the records between the groups' commits and new positions below them. */
    public long getRepeatCount() {
        return repeatCount.sum();
    }

    /** Returns the records that the stock consumers among the groups did not receive. */
    public long getConsumerSkipCount() {
        return consumerSkipCount.sum();
    }

    /** Returns the records that the stock consumers among the groups received again. */
    public long getConsumerRepeatCount() {
        return consumerRepeatCount.sum();
    }
}
