# The retention alert ignored `retention.bytes`

**Found by** an independent test of the operator's tools, with a real Prometheus.

**Symptom.** In an outage, a size limit deleted about 6,500 of 8,000 uncopied records. The margin was 7 days, and the alert stayed inactive.

**Cause.** `SinkTask.summarizeFlow` used only `retention.ms`.

**Fix.** Neither site sees all cases, so both estimate.

| Site | Estimate | Covers |
|---|---|---|
| The target's sinks (`OriginRetention`) | The limit, divided by the copied bytes per offset and by the origin's last known write rate or that of the backlog | Backlogs, pauses, blocked partitions, and outages with unchanged traffic |
| The origin's leader (`SizeMarginEstimator`) | The limit minus what was written since a target disconnected, divided by the write rate | Traffic that starts or rises in an outage |

The origin already measured its end offsets and log sizes for the [copies' size limits](size-limit-ignores-recompression.md), so there is no new request.
Estimates fluctuate, and `predict_linear` multiplies a change by 72. The rule therefore also requires a margin below 12 hours, which changes nothing for `retention.ms`: that margin falls by at most 1 s per second.

**Rejected.** `UnsentTracker` has exact offsets, but none for a topic that is created during the outage, and only the leader has log sizes.

**Test.** `FlowSummaryTest.marginIncludesTheOriginsSizeLimit`, `SizeMarginEstimatorTest`, `monitoring/alerts-test.yaml`

**Limits.** A new leader at first [counted from its own start](size-margin-resets-at-restart.md). A new sink has an estimate once it has copied a batch and run for 10 s. No estimate precedes a burst that exceeds the limit at once.
