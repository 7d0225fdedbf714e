# An upgrade during an outage makes the lag unknown

Unavoidable. **Found by** an independent test of the operator's tools.

**Symptom.** Lag and "Complete until" of a dark origin are `unknown` until it returns, although the previous release stored them.

**Cause.** That release stores no time for the leader's shard, which stands for partitions without a copy. An absent time means a first copy.

**Rejected without an attempt.** The leader could inherit the oldest time of the other shards. But workers without partitions also store times for a newly added origin before the leader has reloaded its file.
A first copy would then show a low lag, which is worse than none.

**Why no number is right.** That release stored the current time also [while a topic had no copy](uncopied-topic-reported-complete.md), and kept the origin's list of topics only in memory.
A site with every record and one that lacks a whole topic therefore have the same stored data. Only the dark origin can tell them apart, so any time but `unknown` is false for one of them.

**Also fixed.** The status page charted an unknown lag as 0 s, and now omits the point. The page's scripts have no automated test.

**Test.** `TakeoverStatusTest.lagContinuesAfterAnUpgradeDuringAnOutage` is expected to fail.
