# Local writes with and without workers

**Workers lengthen local writes.** Two causes are removed. On a broker that is saturated without them, they still make writes take over 10 s.

## Questions for separate machines

One machine cannot run Bixby's load on replicated brokers without workers and brokers competing for cores, so it cannot answer these:

1. How long do stock producers' writes take on the same warmed brokers with and without workers: at the load's start, in a backlog, with one slow broker, and when one broker leads a third of the partitions?
2. Does a limit on the batches in flight remove the difference, and what does it cost the copies?

Nine brokers of 8 vCPUs per site are the smallest deployment that has carried the whole load.

## Method

Kafka 4.2.2 with replication factor 3, and three workers of 4 vCPUs per site. The hosts withheld up to 54% of the CPU from single brokers.
The benchmark cannot run without workers, so the load was a separate program. At each site, ten stock producers wrote 1,500 records/s of 1 kB each to 300 partitions, two of them in transactions of 100 ms, and 6,670 groups committed every 5 s.
Nobody read the records, and the copies were not verified. A *probe* is a further stock producer with 60 records/s. Times are in seconds, from a send until its acknowledgement or its transaction's commit, in buckets of 10%.

## The load's start

Each round created 3,000 partitions per site, ran for 50 s, and deleted them. The rounds alternated in the order of the rows. Each cell has the median / slowest 1% / slowest plain write, and the slowest transaction.

| Workers | North | East | Harbor |
|---|---|---|---|
| Unpaced | 0.16 / 7.1 / 9.4; **11.4** | 0.13 / 4.4 / 7.1; 8.6 | 0.37 / 8.6 / **24.4**; **35.7** |
| Paced | 0.16 / 3.0 / 5.3; 8.6 | 0.16 / 3.3 / 5.8; 5.8 | 0.37 / 6.4 / **11.4**; **16.7** |
| None | 0.02 / 1.9 / 4.0; 2.7 | 0.02 / 1.2 / 3.0; 2.0 | 0.13 / 5.3 / **13.8**; 8.6 |
| Unpaced | 0.14 / 11.4 / **16.7**; **15.2** | 0.14 / 7.8 / **11.4**; **11.4** | 0.17 / 7.8 / **12.5**; **15.2** |
| Paced | 0.16 / 7.8 / **10.4**; **11.4** | 0.13 / 2.5 / 4.4; 5.8 | 0.16 / 3.6 / 6.4; 6.4 |
| None | 0.06 / 1.1 / 2.5; 1.7 | 0.02 / 1.1 / 2.5; 3.0 | 0.02 / 0.9 / 1.9; 3.6 |
| Unpaced | 0.13 / 2.3 / 4.0; **10.4** | 0.11 / 4.4 / 6.4; 6.4 | 0.11 / 1.2 / 2.7; **10.4** |
| Paced | 0.11 / 1.9 / 3.6; 3.3 | 0.07 / 0.7 / 1.5; 1.9 | 0.07 / 0.8 / 1.9; 1.5 |

In the first three rounds, one broker of Harbor lost half of its CPU. Four earlier rounds had 2.0 to 5.3 s without workers, and 4.4 to 20.2 s with unpaced ones; their transactions took 2.0 to 6.4 and 10.4 to 35.7 s.

The slow writes are those of the first 15 s, when the workers created 6,000 partitions per site within 2 s. [Pacing](bugs/copy-creation-blocks-local-writes.md) lowered both maxima in all nine comparisons. The creation then took 13 to 23 s. Only one batch size and one time per cycle were tried.

## A backlog

One load ran throughout. The workers were killed for 45 s, and then ran for 100 s, alternately `2936f17a` and the same with [a limit on batches](bugs/appends-block-local-writes.md). *Without* is the last 30 s before each start.
Harbor was undisturbed. One broker of East ran for 40 ms of every 100. North had been restarted without a rebalance of its leaders, so one broker led a third of its partitions and two none.

| | Without, five periods | `2936f17a`, two backlogs | With the limit, two backlogs |
|---|---|---|---|
| Harbor: slowest 1% / slowest write | 0.9 / 1.2 to 1.5 | 1.1 / 2.7; 1.3 / 4.0 | 1.9 / 3.6; 1.0 / 1.9 |
| Harbor: slowest transaction | 1.1 to 1.9 | 2.7; 4.4 | 4.0; 2.5 |
| East: slowest 1% / slowest write | 1.0 to 1.1 / 2.0 to 5.3 | 3.6 / 7.1; 6.4 / **10.4** | 2.7 / 7.8; 2.0 / 5.3 |
| East: slowest transaction | 1.5 to 3.3 | 5.3; **16.7** | 7.8; 5.8 |
| East: the probe's slowest write | 0.1 to 0.2 | 3.3; 7.8 | 1.2; 1.2 |
| North: slowest 1% / slowest write | 0.5 to 7.8 / 3.6 to **13.8** | 8.6 / **76.6**; 6.4 / **35.7** | 11.4 / **43.2**; 4.0 / **32.5** |
| North: slowest transaction | 2.7 to 5.8 | **52.3**; **35.7** | **43.2**; **26.9** |
| North: the probe's slowest write | 0.1 to 0.3 | **11.3**; 7.0 | **11.0**; 4.3 |

The median write took 0.06 to 0.10 s at Harbor without workers and 0.11 to 0.17 s with them, 0.14 to 0.23 and 0.30 to 0.40 s at East, and 0.21 to 0.28 and 0.6 to 1.05 s at North.
The copies of one sampled worker were current 35 to 40 s after its start at East, and 40 to 50 s at North, with either build.

**The limit helps beside a slow broker, and shows no clear gain at the saturated leader.** There, the workers' requests took only 0.2 to 0.9 s, and the slowest writes were those of one or two producers whose queues grew.
The load's commits were too serial to compare: each admin client had one call per broker in flight.

| Further round, once each | Result |
|---|---|
| A tolerated latency of 120 instead of 500 ms, at least 16 batches, and up to 32 round trips | The probe took 0.5 s at East and 6.5 s at North. **North's copies were not current after 90 s**, and its slowest transaction took 77 s. Rejected. |
| `2936f17a` after that round, with a backlog of 200 s at North | The probe took 6.8 s at East and **35 s** at North, and plain writes **22 s** at Harbor |

**Wrong guess:** that the copies' small batches alone saturate the busy leader. With almost none in flight, its writes were still slow. It also served 1,700 `TxnOffsetCommit` requests per second and the fetches of the other sites' copies. Their shares were not measured.
