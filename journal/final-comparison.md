# The final comparison with 023d4171, the baseline and MirrorMaker 2

After a 180 s outage, `d205b70f` recovers about four times as fast as the release `023d4171`, with slightly older checkpoints and more memory.
After a 60 s outage, `f55ad03e` was no faster than the baseline `8efaed8`. **No target for recovery time, checkpoint age or CPU time below was met in three of three runs.**

## Method

Each of the two series had its own otherwise idle virtual machine with 32 AMD EPYC vCPUs and 128 GiB on a shared host. It ran all three sites, each with one broker on disk and three workers, under the full load.
100 GiB of memory were written once before the runs, because first use is slow. The builds alternated, the older one first, and the newer checkout supplied the load and the checker for both.

    mvn -B -q -Dquick -DskipTests package
    bin/sitemirror bench recovery --outage DURATION --workers 3 --kill-worker \
        --group-ramp-up 15s --warm-up 25s --seed N --worker-build CHECKOUT --json

Every run is listed. *Host wait* is the total time for which the vCPUs waited for the host. P5's verdict includes the warm-up, in which the groups first commit; the other ages do not.
The *limit* assumes plain zstd without headers or checkpoints, so a backlog in [columns](columns.md) can be faster. Bold figures break a promise, or mark a load that was not sustained.
P1 to P4, P6 and P7 held in every recovery of a SiteMirror build. No run exercised P8.

## 180 s outage: against the release

| Seeds 5201, 5202, 5203 | Target | `d205b70f` | `023d4171` |
|---|---|---|---|
| Host wait, s | | 4, 1,415, 196 | 18, 6, 2,056 |
| Load sustained | | Yes, **no**, yes | Yes, yes, **no** |
| Recovery, s; the limit is 32.6 to 32.7 | ≤ 28 | 31.2, 52.1, 29.5 | 138.8, 117.6, 213.9 |
| P5: oldest checkpoint, s | ≤ 10 | 8.0, **14.2**, 7.6 | 7.2, 6.4, **13.1** |
| Maximum age after the warm-up, s | ≤ 5 | 8.0, **10.6**, 7.6 | 7.2, 6.4, **12.8** |
| Confirmed maximum age, s | | 5.8, 8.1, 6.0 | 5.8, 5.6, **10.9** |
| Age p99, s | | 5.5, 7.3, 5.5 | 4.2, 4.0, 6.4 |
| Budget used | | 74%, 49%, 78% | 36%, 41%, 29% |
| Busiest second of the budget | ≤ 100% | 97.7%, 96.9%, 97.9% | 89.5%, 95.3%, 79.7% |
| North-East lag p99 in the backlog, worse flow, ms | | 517, 1,090, 481 | 267, 149, 551 |
| vCPUs of all workers in the backlog | | 12.0, 9.7, 12.1 | 8.6, 8.0, 7.4 |
| Largest worker RSS, GB | | 1.72, 1.66, 1.69 | 1.21, 1.09, 1.25 |
| Slowest write, s | ≤ 10 | 2.2, 8.2, 1.5 | 1.3, 0.9, 4.1 |

Each build had one heavily contended run, which saved under 97% of the commits. Both **violated P5**, with 7,094 and 7,631 reports, starting at the groups' first commits.
The ratio of the median recoveries is 0.22, and 0.24 for the means of the runs that sustained the load. Those runs of `d205b70f` meet the first stage's targets of 40 s and 8 s.

## 60 s outage: against the baseline

`f55ad03e` precedes `d205b70f`, which did not run with this outage. All six runs sustained the load.

| Seeds 5101, 5102, 5103 | `f55ad03e` | `8efaed8` |
|---|---|---|
| Host wait, s | 165, 4, 3 | 152, 5, 2 |
| Recovery, s; the limit is 10.8 to 11.0 | 16.4, 16.2, 17.2 | 18.0, 15.0, 15.8 |
| P5: oldest checkpoint, s | **12.6**, 9.9, 9.9 | **11.0**, 8.9, 8.8 |
| Maximum age after the warm-up, s | **12.6**, 9.6, 9.1 | **11.0**, 8.9, 8.8 |
| Confirmed maximum age, s | **11.0**, 7.3, 7.1 | 8.9, 7.2, 7.2 |
| Age p99, s | 6.4, 6.6, 6.4 | 8.4, 7.2, 6.9 |
| Budget used | 52%, 53%, 50% | 67%, 75%, 69% |
| Ramp of the link from Harbor, s | 2.6, 5.5, 5.9 | 0.8, 0.6, 0.6 |
| North-East lag p99 in the backlog, worse flow, ms | 514, 550, 757 | 297, 249, 233 |
| vCPUs of all workers in the backlog | 11.9, 11.8, 11.9 | 9.8, 10.3, 10.4 |
| Largest worker RSS, GB | 1.34, 1.38, 1.43 | 0.99, 1.00, 1.07 |

The first run of each build **violated P5** in the backlog, with 79 and 4,337 reports. The ranges of the recovery overlap: `f55ad03e` sends fewer bytes, but uses less of the budget.

## Incompressible records

One run of `f55ad03e` with `--payload random --outage 30s` and seed 5104 sustained the load, with a host wait of 4 s.

| Figure | Result |
|---|---|
| Recovery / limit | 70.9 s / 45.5 s = 1.56, against a target of 1.15 |
| Budget used; busiest second | 91.7%; 98.0% |
| P5: oldest checkpoint | **11.2 s**, in 3 reports at the groups' first commits |
| Maximum age after the warm-up | 7.6 s |

Live payload alone takes 60% of the budget, so each percent that headers, checkpoints or idle time take lengthens the recovery by at least 2.5%.

## MirrorMaker 2

One run with `--replicator mm2 --outage 60s --warm-up 60s` and seed 5104 had the same load and killed worker, and a host wait of 6 s.
That is MirrorMaker 2 of Kafka 4.3.2 at the target, at least once, with the testbed's settings. The link's capacity was 400 Mbit/s.

**The run has no verdicts and no `load_sustained`**: its final check had not ended when a timeout of 514 s stopped it. These figures are from the progress log.

| Figure | Result |
|---|---|
| Recovery | About 128 s, with the link full in every inspected sample |
| Oldest checkpoint | **About 249 s** at the end of the recovery, and **449 s** at the timeout. It grew by 1 s per second from the groups' first commits, also before the outage. |
| Link before the outage, two samples | 262 and 292 Mbit/s |

The age is a maximum, so it does not show how many groups had a checkpoint. The variants `mm2-source`, which compresses before the link, and `mm2-eos` ran only [at a quarter of the load](first-release-performance.md#mirrormaker-2).

## Steady state

    bin/sitemirror bench steady --duration 10s --workers 3 --group-ramp-up 12s --warm-up 20s \
        --no-cpu-breakdown --seed 5204 --worker-build CHECKOUT --json

One run of `d205b70f` sustained the load and held P1 to P5, with a host wait of 1 s. `023d4171` did not run.

| Figure | Result |
|---|---|
| Worker CPU per copied record | 83 µs, against a target of 35 µs |
| Copy lag p99, worst flow of Harbor / North-East | 132 ms / 86 ms |
| Checkpoint age p99 / maximum | 1.4 s / 1.7 s; 8.2 s at the groups' first commits |
| Link bytes per payload byte | 0.276 |
| Largest worker RSS | 0.99 GB |
