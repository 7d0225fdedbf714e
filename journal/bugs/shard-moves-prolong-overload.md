# Moves of shards prolong an overload

Open. **Found by** the benchmark at [twice and four times the load](../load-multiples.md#what-prevents-it) on separate machines.

**Symptom.** Healthy workers with queues of 240 to 700 ms handed over three quarters of their shards. Checkpoints aged from about 5 to 13 s at twice the load, and from 10 to 34 s at four times, where further moves followed.

**Cause.** `ShardWeight` sees steal time only through a worker's queues, and a burst of work lengthens those too. A new owner then loads its shards on a machine that is already busy.

**Failed attempt.** One run without moves for queues below 1 s also missed P5, beside a worker and brokers that lost half of their CPU. It shows no gain, and that worker kept its shards, so the change was not committed.
Loading a shard before its move, and reading the steal time directly, were not tried.

**No test shows it,** because the simulation of membership has no cost of a move.
