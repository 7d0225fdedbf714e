# Gradual handover to a new worker

## Problem

A worker joined its group before its other components had started, and received a full share at once. At a quarter of the load
that stalled partitions for 2.7 s, and at the full load the checkpoint age reached 13.5 s.

## Options

Only the last was built.

| Option | Objection |
|---|---|
| A fixed delay before joining | Connections are ready, but the code is still not compiled when all shards arrive |
| A synthetic load before joining | A second implementation of every hot path, which must not write anything |
| The leader moves a few shards per interval | The leader does not know whether the worker keeps up, and its successor would lose the schedule |
| **The worker announces a growing capacity** | Up to six more rebalances per start |

The assignment stays a pure function of the members' metadata. A capacity limits a worker only while another has a higher one (at first: has completed its
warm-up, which [repeated restarts](fault-tests.md#third-set-of-failures-in-the-product) defeated): after a restart of all workers, the first one would otherwise carry the whole site. A worker starts a rebalance only if it
would gain a shard. Sinks also dial the workers of a small site in advance, which takes three round trips out of a handover.

## Measurements

`bench takeover --warm-up 25s --group-ramp-up 15s`, longest stall in seconds, one run per cell. `989e942` also has other changes, and
the two mechanisms were not measured separately.

| Machine, `--scale` | Joining, `b55275c` | `989e942` | Rolling restart, `b55275c` | `989e942` |
|---|---|---|---|---|
| 20 vCPUs, 0.25; the old commit ran while the machine was far busier | 3.14 | 0.42 | 8.10 | 0.94 |
| 8 vCPUs, 0.03 | 1.83 | 1.27 | 1.49 | 0.49 |
| 8 slower vCPUs, 0.03; P5 violated in both | 2.52 | 2.54 | 3.30 | 1.49 |
| 16 oversubscribed vCPUs, 0.25; P5 violated in both | 2.54 | 1.87 | 5.52 | 3.39 |

All nine workers share those cores, so a starting JVM also delays the others. The benchmark's next fault follows after about 6 s,
so "joining" covers only the first two steps, and the later ones fall into the following phases.
