# A rewind waits for the failover of the workers' state

Open. **Found by** position seed 421, whose scenario changed when every commit got a lookup of the log start. Scenarios and broker latencies share one random sequence.

**Symptom.** A group is rewound at East while it has recent commits at North. At 31.5 s a broker fails at North that has a replica of `__sitemirror.checkpoints`, but none of the position's own partitions.
North may translate from 33 s on, and does so only at 41 s. A start there would repeat records; it skips none.

**Cause, from the trace and the code.** A translation with a new rewind is written only once its lineage is stored, because a successor finds only the offset in the log. That store waits for Kafka's failover.

**Not fixed.** Writing first lets a successor take the lower offset for a lost one, and undo the rewind. Storing the lineage while the group still runs would cover this seed, but not a rewind that arrives during the failover. Neither was built.

**Test.** Seed 2284 of `PositionSimulationTest` is expected to violate `STATE_ISOLATION`, as it did in 0.3.0. Seed 421 no longer has this history.
