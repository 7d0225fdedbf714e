# A backlog makes checkpoints older than 10 s

Found by the full-load recovery benchmark: 21 to 48 s with a killed worker. Checkpoints had priority on the link, but not in workers and brokers.

`ImportDelayMonitor` detects late shards, and `BacklogThrottle` then limits backlog fetches. `BacklogThrottleTest` and `ImportDelayTest` cover them.
A fixed floor was rejected, because a faster producer would never be caught up with. A limit that decayed whenever the backlog shrank let it grow again, which the test showed.
