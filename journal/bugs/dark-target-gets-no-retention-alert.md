# No alert said that `retention.ms` was deleting a dark site's backlog

**Found by** an independent test of the operator's tools, with a real Prometheus.

**Symptom.** A site was dark for 180 s, and lost 420 records of a topic with a retention of 150 s. `SiteMirrorRetentionWillOvertakeBacklog` was never pending.

**Cause.** Only the target's workers exported a margin for `retention.ms`, and they were dark. The [origin's margin](retention-alert-ignores-size-limit.md) covered only `retention.bytes`.

**Fix.** The origin's leader exports `sitemirror_unsent_time_margin_seconds`: the smallest `retention.ms` of the topics that flow to a disconnected site, minus the outage's duration. The alert uses it.
The catalog stores when each site was last connected, so that the next leader continues the count.

**Rejected.** Counting only topics with new records would need the end offsets of all partitions in every cycle. The target's own margin does not tell idle topics from others in an outage either.

**Cost.** One catalog record per site every 10 minutes. It is a `DeliveredOffsets` entry with the zero topic ID, which a leader of an earlier release deletes.

**Limits.** The origin does not know a backlog that the target had when it went dark. Without a stored time, as after an upgrade in an outage, the count begins at the leader's start.

**Test.** `TimeMarginEstimatorTest`, `monitoring/alerts-test.yaml`
