# Judging checkpoint age through broker failures

## Problem

Up to a0effeb the checker suspended P5 from and to a whole site while one of its brokers failed over. An outside measurement had shown that
one killed broker of nine delayed 90% of the groups although 33% had a replica on it, and the checker could not see that. No benchmark
covered broker failures or a site's return.

## Which rule

The promise extends the bound for affected positions by the failover plus 2 s. The old check extended it for all positions by the failover alone.

| Option | Result |
|---|---|
| Deduct the failover plus 2 s for affected positions | Accepts 2 s more than the old check for those positions. Rejected. |
| Bound their whole age by the failover plus 2 s | That is the benchmark's target, but stricter than the promise: a position that is 3 s old when the broker fails would violate it. |
| Deduct the failover alone, only for affected positions | Chosen: no looser than the promise or the old check |

A site's return had the same trap. "From when the group's coordinator answers" is earlier than the demo's old start, the last coordinator's answer.
It can be later than that of `chaos`, the end of the site's start. The checker takes the earlier of the two.

The old check also let a clamped position age from the end of a failover if its next record arrived within 1 s of that end. A first draft
lost that case and would have been up to 1 s looser; `FailoverLog.getPreviousEndMs` keeps it.

## The checker's own polls

The observer allowed 1,600 groups in flight per site. A frozen coordinator with that many groups took all of them until the request timeout,
and every other group's age grew meanwhile. The limit is now per coordinator. A fetch is also repeated as soon as metadata names a new coordinator,
and the old one's late answer is dropped, because it would look like a position that moved back. This came from reading the code; no run compares the two.

## A false violation

A demo with 1,500 nearly idle partitions reported one position as 17.7 s old, although it equalled the commit. The group had committed a value,
moved to a site that lacked it, and committed it again. The third site had shown that value all along, so no observation resolved the second
commit, and the end of the run counted it as never arrived. It now arrives at the time since which the site has shown it, as it already did whenever the position changed again.

## Independent review

A model that wrote none of the check compared it with a0effeb's, by reading, and with the promise. "No looser" was wrong in three cases.
`PositionPromisesTest` has a scripted history for each.

| Case | Looser than | Now |
|---|---|---|
| A clamped position's next record arrives within 1 s of the site's start, and the group's coordinator answered earlier | a0effeb, by up to 1 s | Ages from the site's start again |
| 18f39b1: a rewind that no target applies counted as arrived at the end of the run. The load's groups never rewind, so no result was affected. | a0effeb | Counts as never arrived |
| A clamped position had no age until its next record arrived | The promise, as was a0effeb's check | The load reads `__sitemirror.clamped-positions`. Each commit must be translated or stored within 10 s. |

The third age counts only for the verdict, so that the `checkpoint_age_*` figures stay comparable with earlier runs and with MirrorMaker 2.

Still looser than the wording:

- `worker_loss` and `site_return_without_workers` count as link outages, although the promise exempts no worker's crash. They withhold all workers for longer than
  the bound, so it cannot hold. The exemption in `worker_loss` also covers the pauses before the kill. `chaos` declares no outage for any worker fault.
- As in a0effeb, an outage restarts the age of a commit that preceded it, and a cut of one path suspends the check for all of that site's links.

## `bench failures`

Operators of separate machines cannot time a signal against a line in a file to better than seconds, and the targets are 2 s. The file therefore
names only the phase and the broker. The benchmark polls every broker each 100 ms and derives the failure, the fencing and the return itself.
The local injector uses the same observer.

- Killing all workers at a random time need not hit an open transaction. The injector pauses them, looks for an unstable offset, and kills them only then.
- The first run reported a slowest transaction of 2.4 s in a failover of 10.1 s. Transactions that began before the phase, and aborted ones, were not timed. Both now are.
- With five brokers every group has some data partition on the failed one (`affected_group_ratio` 1), so the comparison must be per position.

One run of a0effeb's workers with `--brokers 5 --warm-up 15s`, on a shared 32-vCPU machine:

| Phase | Oldest position, s | Unaffected, s | Other |
|---|---|---|---|
| Undisturbed | 2.4 | | 145 connections to one broker; 166 at most later |
| `broker_kill` | 12.8 | 12.8 | Failover 10.1 s; 70% of the groups delayed |
| `broker_pause` | 11.9 | 11.9 | Failover 9.2 s |
| `rolling_restart` | 4.9 | 1.3 | |
| `worker_loss` | | | Offsets unavailable for 22.3 s |
| `site_return` | 7.8 | 1.5 | Copying after 7.3 s; slowest transaction 3.0 s against 0.8 s without workers |

The new check reports P5 as violated in the first two phases.

## Index size

Brokers had 64 KiB indexes, because the default stalls a broker with thousands of partitions. With replication that is unsafe: both followers
of an offsets partition failed with "Attempt to append to a full time index" after 14 minutes of the full load.

| Option | Result |
|---|---|
| `segment.index.bytes` on the load's topics only | Wrong guess: workers do not mirror that config, so two thirds of the partitions kept 10 MiB |
| Pin the internal topics at the default, then lower the cluster's dynamic default | Chosen for the benchmarks, with 16 MiB segments so that no small index fills. A restarted Kafka 3.9.1 broker reopened those indexes at 10 MiB, which is harmless at the size of `chaos`. |
| Keep the small size without followers | Chosen for `testbed up` with one broker |
