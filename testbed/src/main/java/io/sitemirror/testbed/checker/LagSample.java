package io.sitemirror.testbed.checker;

import java.util.Collections;
import java.util.List;

/**
 * The state of all copies at one time.
 *
 * @param backlog the saved records that copies lack, counted once per copy
 * @param inboundLagsMs per site, the highest lag of its copies
 * @param outboundLagsMs per site, the highest lag of the copies of its records
 * @param checkpointAgeMs the highest age observed since the previous sample, without failovers
 */
public record LagSample(
        int timeMs, long backlog, List<Integer> inboundLagsMs, List<Integer> outboundLagsMs, int checkpointAgeMs) {
    public int maxLagMs() {
        return Collections.max(inboundLagsMs);
    }
}
