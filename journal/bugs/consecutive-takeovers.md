# Worker failures in a row make checkpoints older than 10 s

Open; no fix was attempted. Found by `chaos` with 100 faults on a saturated machine: 10.9 to 25.7 s.

Some of those had [another cause](position-waits-below-copy-end.md). With that fixed, seed 32 still reached 12.9 s: a worker was paused at each of two sites, and all of the target's were then killed.

Each owner of a position shard claims it, loads its state, subscribes and commits. If it fails before that commit, its successor starts again, so the delays add up.
A standby that has loaded the state would shorten each takeover. It would not bound their sum: a successor must fence its predecessor before it commits,
and can fail between the two. While a site has no worker, nothing can import.

`OpenCheckpointAgeBugsTest` kills each owner as soon as it has loaded its shards.

With 14 faults and the small load, seed 8201 kills all of North's workers twice in a row. `e52ce56d` reached 12.1 s on a busy machine and 15.4 s beside a run of `35f0e04a`, which reached 15.6 s.

`chaos --seed 6102` reached 27 s in this way, at a load average of 72 on 12 cores. Its logs show that the full disk at East was not the cause: North's positions were as late as East's.
Harbor had five assignments within 17 s, each of its three workers was stopped, and twice only one was left. A new owner's lookups took up to 9 s, a transaction 4.5 s, and the copies lagged by 21 s.
