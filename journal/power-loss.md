# Power loss of a whole site

## Problem

Kafka acknowledges a write once a quorum has it in the page cache. If a whole site loses power, every replica can lose the same
tail, of user topics and of `__consumer_offsets`, `__transaction_state` and SiteMirror's topics. `stop-site` cannot show this,
because the page cache survives a killed process.

## Method

Three sites of three brokers (each also running a controller) and two workers, each on its own 2-vCPU virtual machine; replication
factor 3, `min.insync.replicas=2`. Under `bench steady`, all five machines of North were killed within about a second, and their
data disks dropped every write without an fsync. North is an origin and a target at once. Each configuration ran once.

The history checker assumes that a log never changes, so it reports false violations when offsets are reused. A separate audit
program, which is not in the repository, judged these runs. One consumer per site recorded a hash of every record that it
received, and committed every second until the power loss. After the load, the audit read every log at every site, compared each
copy with its origin, and counted the records below each group's position that the group had never received.

## Results

| | Kafka's default | `log.flush.interval.messages=1` |
|---|---|---|
| Commit, load per site | `a1552f2`, 450 records/s on 90 partitions | `4544bae`, 300 records/s on 12 partitions |
| Last sync before the loss | 20 s | every write |
| Records that North lost as an origin, but East had copied | 8,817, on all 90 partitions | 0, and every acknowledged write was read back |
| North's remaining and new records that are missing, duplicated or reordered in a copy | 0 of 28,243 | 0 of 29,112 |
| Copies at North that differ from their origin | 0 of 180 | 0 of 24 |
| Records that a position skips; 3 groups at 3 sites | 0 | 0 |
| Records that North's group repeats at East | 27,074 | 465, as at North |
| Until all copies were current, from North's return | about 60 s | about 12 s |

- The four `origin_diverged` ranges that were compared with the audit were exact. At that commit a worker logged only its first 20;
  it now logs every lost range.
- Without fsync, North's group also lost 20 s of commits, and its positions at the other sites ended at the surviving commit. That
  repeats records and skips none.
- P5 was missed after the return. With fsync, the last commits before the loss arrived about 20 s after North's brokers listened
  again. Without it, two position shards got `CONCURRENT_TRANSACTIONS` for at least 35 s from brokers that were short of CPU.
- With fsync, 396 writes at North completed just over 10 s after its return, which the checker counts against P1.

## Cost of fsync

The same machines and commit `4544bae`, 300 records/s per site, one run each. A 4 KiB synchronous write takes 0.8 ms on these disks.
The setting applied to all topics at all sites, including copies and internal topics. Brokers used only the C1 compiler.

| | Default | Flush after every message |
|---|---|---|
| Copy lag North-East, median / p99 | 24 / 70-73 ms | 81-245 / 369-588 ms |
| Copy lag across Harbor's link, median / p99 | 66-70 / 116-131 ms | 125-289 / 399-620 ms |
| Checkpoint age, median / maximum | 0.9 / 1.6 s | 1.7 / 5.9 s |
| Slowest write, including the warm-up | 567 ms | 2,064 ms |

With 90 partitions per site and Kafka's 50 partitions of each internal topic, these brokers could not keep up: the median lag was
0.4-1.0 s and the maximum checkpoint age 61 s (`04140a1`). A broker flushes each partition of a request in turn, so the cost
grows with partitions, not bytes. Only origin topics need the setting: the first column shows that a target recovers without it.

## Wrong guesses

- The first audit found 44 positions past the end of a log at North. It had read the end offsets several seconds before the
  positions, while North was catching up. A second audit of the same logs found none. That run therefore does not show
  whether a position can be past the end during the first minute.
- One run failed because the power loss emptied the testbed's PID files, which `start-host` could not parse.
