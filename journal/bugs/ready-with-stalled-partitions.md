# `/ready` was 200 with missing records or old positions

**Found by** a review of the code against the documents.

**Symptom.** The documented `curl --fail` passed 30 s after a site had returned without its link, or after up to half of an origin's partitions had stalled, and at once with up to half of the groups rejected.
Only the body said so.

**Cause.** [Readiness](../readiness.md) left these out by default, so that one fault would not keep a site idle.

**Fix.** Stalled partitions and rejected groups need `accept=`. A dark site is left out by default only while another site is reachable, which shows that the local link works and supplies relayed checkpoints.
Requiring `ignore=` for every dark site was rejected: the surviving sites would be unready in the very outage that they exist for. With two sites there is no third, so the one that has imported since its start counts as the survivor.

**Test.** `ReadinessTest`, `HttpEndpointsIT.reportsHealthAndReadiness`

**Cost and limits.** A paused topic keeps `/ready` at 503. The cut of a single path was [fixed later](ready-with-one-path-cut.md).
