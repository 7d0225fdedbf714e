# The retention alert ignores `retention.bytes`

Open; no fix was attempted. **Found by** an independent test of the operator's tools, with a real Prometheus.

**Symptom.** In an outage, a size limit deleted about 6,500 of 8,000 uncopied records. The margin was 7 days, and the alert stayed inactive.

**Cause.** `SinkTask.summarizeFlow` uses only `retention.ms`.

**Options.** A target could divide the limit by the last known rate, but would miss traffic that starts in the outage, as in the reproduction.
Only the origin can see that. It would need its log sizes beside the offsets of `UnsentTracker`, and a metric of its own.

**Test.** `FlowSummaryTest.marginIncludesTheOriginsSizeLimit` is expected to fail.
