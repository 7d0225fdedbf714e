# A stateless Streams application was `stateful streams`

Partly open. **Found by** an independent test of clients.

**Symptom.** `failover` exited with 1 for `billing`, because `billing-totals` had a changelog.

**Cause.** Any internal topic that starts with `billing-` counted.

**Fix.** A name that the DSL generated shows where the application ID ends, and counts only for that ID.

**Open.** `billing-totals-counts-changelog` is store `counts` of `billing-totals` or store `totals-counts` of `billing`. Choosing the longest existing group ID was rejected: when both exist,
a wrong guess lets a stateful application start with empty stores. The refusal is the safe error, and the gate takes `accept=stateful_streams`.

No further fix was attempted. If both groups exist, either owner of the store gives the same topic names, subscriptions and commits, so no rule on those can decide it. The assignor's private member data was not examined; an empty group no longer has any.

**Test.** `StreamsDetectorTest`, whose case of a named store is expected to fail.
