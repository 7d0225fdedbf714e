# Positions that a limit had refused were never mirrored, and the report of that ended

**Found by** a takeover at the heap limit, on real processes. Of 5 million committed positions, the workers held 2.7 million after the killed one had returned, and reported no problem.

**Symptoms.**

- After any restart or takeover, `position_limit_exceeded` disappeared, and the refused positions of idle groups stayed unmirrored. That included the advised remedies, a larger heap and more workers.
- A partly refused group then got seeds in its other partitions, so it repeated them from the log start after a move.
- Without a restart, the problem stayed although the heap had room again.
- The start gate called a refused group new at all sites, and a pattern was ready without its refused groups.
- A shard that did not fit at a takeover claimed and read its state partition again every 1.6 s, on a worker that was at its limit.

**Cause.** The stored read offset passed the refused records, and nothing else recorded them.

**Fix.** The stored resume offset stays at the first refused record, and `records_refused` tells a successor to take the records of unknown positions as new. It admits them or reports them again.
It reads them only after the worker's other shards have restored their groups, so that stored groups get the heap first.

A limit stays in force for a shard until that is loaded again. The worker does so, one shard at a time, once a tenth of the limit is free. That also makes the other sites send their checkpoints again.
A shard that does not fit waits until the heap has the room that it needed, or for 5 minutes.

A shard that has refused groups answers a pattern with a failed entry, and does not confirm that a group is new. A gateway starts its unknown groups at the log start.

**Cost.** While a limit is exceeded, a takeover replays `__consumer_offsets` from the first refused record, no pattern is ready, and a new group needs `accept=no_position`.
The stored progress has one more field. A worker of 0.3.0 ignores it, and forgets the refused records as before.

**Tests.** `HeapLimitTest`, seen failing.
