# Offsets that no consumer reads from lifted a copy's retention

**Superseded.** Copies now [follow their origin's log start](../copy-retention.md), which closed this bug and removed the code and tests named below.

**Found by** an independent test of clients.

**Symptom.** A consumer of `orders` was seeded in a new `orders-…-repartition`, whose copy then had unlimited retention. So had a copy in which the interceptor had stored a replay's end.

**Cause.** The scan for unread records took every committed offset for a reader's.

**Fix.** It leaves out the groups with the prefix `__sitemirror.`. If a group lags, the leader asks the position owners of all sites whether its members have discovered
the topic without subscribing to it, and then scans again without such seeds. Without an answer, the seed counts.

**Rejected.** Ignoring every seed: a stopped group whose pattern matches the new topic would lose its records.

**Test.** `TopicReconciliationIT.keepsTheBoundDespiteUnmatchedSeedsAndTheInterceptorsGroup` and `FailoverEvidenceTest.seededTopicIsUnmatchedOnceTheMembersAtAnotherSiteHaveDiscoveredIt`. Both reproductions pass, the seed's with a wait of 400 s instead of 75 s, which covers the discovery.

**Cost and limits.** While a group lags, one or two position queries per scan; a dark site delays the cycle by 4 s for each. A seed counts until members have had the time to discover its topic, and while their site is dark.

## What remains

A seed also counts for an `assign()` group, and if a site's consumers stopped before they could discover its topic. No record says which topics such a consumer reads at its next start,
so ignoring the seed could delete its unread records. The seed could not even be removed, because workers committed it again. [Its deletion is now final](deletion-undone.md#one-topics-offsets-after-a-move).
