# What makes `check`, `/ready` and `/health` fail

**Problem.** Success was the absence of a known failure. `check` exited with 0 for `min.insync.replicas=1`, for a site outside the budget, for an `include` that matched nothing, for two meanings of a schema ID, and for every problem in `status`.

**Rule.** A setting fails if a promise is known to break under it. A problem fails unless `StatusCheck` lists it as advisory, so a new kind fails by default.

| Case | Decision |
|---|---|
| One broker | Its only replica is the whole quorum, so it is a warning. With several brokers, a write that one of them alone acknowledges is a failure. |
| No authorizer | Everyone can write to copies, but no setting of that cluster can prevent it, so it is a warning. |
| No worker answers | A warning: `check` precedes the first start. |
| A pattern without a match | A failure only if this site has current copies of everything that could match it. |
| A pair of sites without a budget | Two sites that each have a link to a third may be neighbours, so that is a warning. |
| `status` | Its exit code stays 0 with problems, because scripts read its JSON. It prints "No problems" only if every worker has answered and has read the incidents. |
| `/health` | 503 after 10 s without the group coordinator. It was kept at 200 because a restart does not help; `/live` now serves that probe. |

**Wrong advice.** `check` recommended 4 MiB segments for `__consumer_offsets`, with which a coordinator loaded in 0.2 to 0.6 s instead of 3.9 to 9.4 s. At 50,000 commits per second and an estimated 100 bytes each,
commits then become compactable after about a minute instead of about 17, and a worker that returns later misses rewinds. The advice is now a compaction lag, and small segments without one fail.

**Checkpoint age.** A checkpoint that waits for the end of local activity counts as imported, and is stored up to 10 s later. After a takeover with an unreachable source, the reported age therefore adds 10 s.
The addition is not stored, and readiness ignores it. Until a starting worker has read the stored times, the age is unknown; it was the worker's uptime.

**Tests.** `SettingsCheckTest`, `ClusterCheckIT`, `ReadinessTest`, `HttpEndpointsIT`, `TakeoverRaceTest.ageCoversADeferredCheckpointThatATakeoverHasLost`.

With the verdicts, the readiness conditions and the added age disabled together, each of these classes failed. A testbed with three brokers and two workers per site passes `check` with three warnings.
No test covers a cluster that hides `__consumer_offsets`, a missing Delete ACL, or the unknown age of a starting worker.

**Next, in order.**

1. `copy_retention_differs` is advisory, but also reports a policy that can delete records. Give that case a kind of its own.
2. Decide whether `position_rewound` is advisory.
3. An origin's `check` does not show that a target withholds a topic, and no target's does before workers run.
