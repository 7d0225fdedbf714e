# Independent check of the promises

The testbed's history checker comes from the same project as the workers, so it can share their mistakes. This check was
made by a model that wrote no product code and did not read the `load` and `checker` packages. Its recorder and checker
were written for the purpose and are not in the repository. A [second](#second-check), a [third](#third-check), a
[fourth](#fourth-check) and a [fifth check](#fifth-check) cover later commits.

## Promises and checks

| Promise | Source | Check on the record |
|---|---|---|
| P1: an acknowledged write is saved; no link or worker failure blocks it | Design | Each acknowledged, committed ID is read at its origin. The slowest acknowledgement is reported. |
| P2: once, in order, at both isolation levels | Design | Each copy's ID sequence equals the saved sequence, live at both levels and in a final reread. No aborted ID appears. |
| Key, value, nulls and timestamp are preserved; one last header has the origin offset | exactly-once.md | Hash and header of every record read |
| P3: no return to the origin, no copy of a copy | Design | Each ID appears only in its own partition and its copies; topic names at the end |
| P4: no skip | Design | Every group gets every saved record, with `auto.offset.reset=latest` after a move. Each offset that `OffsetFetch` returns has only delivered records below it. |
| P4: not past the end | Design | `ListOffsets` after each changed offset |
| P5: checkpoint age of at most 10 s | Design | From the commit's acknowledgement, or the link's return, until `OffsetFetch` or `__sitemirror.clamped-positions` shows it |
| P5: bounded repeats | Design, failover.md | A moved group starts at or after its commit of 10 s before the move or cut, unless that record reached the copy less than 4 s earlier |
| P6: budget in every second | Design, links.md | Sliding 1 s sums of the shaper's 5 ms wire byte counters, per direction, both peers together |
| P7: delayed, not lost | Design | P2 after the link or site has returned |
| Planned moves and failback repeat nothing | failover.md | Repeats after `failover` exits with 0 |
| A rewind propagates, and a returning site's older commits do not undo it | failover.md, positions.md | The group commits a rewind, stops, and must get every record from there at another site |
| Commit metadata is preserved | positions.md | Non-empty fetched metadata was committed by that group for that partition |
| The interceptor drops processed records | failover.md | No repeat was first delivered more than 12 s before the move |

## Method

    bin/sitemirror testbed up --dir D --brokers 3 --profile small --budget 16Mbit --broker-version SITE=3.9.1

Each site has a plain, a transactional (a quarter aborted) and a compacted topic of three partitions: 27 origin partitions
and 54 copies. Stock 4.4.0 producers write about 300 records/s in total, with 0 to 8 KB of random bytes or a null value.
One plain partition alternates between current and three-day-old timestamps. 24 or 27 groups subscribe by pattern and
commit about every 2 s. Offsets are polled every 0.4 s, so ages are upper bounds. A record of a compacted topic may be
missing only if a later record has its key.

| Scenario | On 3.9.1 | Faults | Group moves |
|---|---|---|---|
| Links | East | Harbor cut for 41 s; then two workers killed and one paused, in turn | During the cut and the backlog, with the interceptor, after rewinds, failback |
| Sites | Harbor | Within seconds a North broker killed, an East broker wiped, a Harbor broker paused and a worker killed; later North cut, then stopped | During the broker failover, from the dark site, on to a third site, a rewind while North is dark, failback after `/ready` |
| Workers | North | 180 ms round trip; Harbor cut for 38 s; its workers paused in turn; a one-way cut; one worker per site killed | KIP-848, there and back within the cut, a rewind during the cut, planned during the backlog, failback |

The machine had 32 shared vCPUs and was overloaded by other jobs. The tables give the one-minute load average.

## The checker can fail

Ten doctored copies of the first record each failed the expected check: a dropped, duplicated, reordered, altered or
misrouted record; an undelivered record; an offset raised by 50; an offset past the end; 14 s without a translation; and
a burst above the budget.

It also raised false alarms, and was corrected between the rounds. The figures below are from the corrected checker on
the unchanged records.

- The final reread of an *origin* used `read_uncommitted`, and reported its aborted records (9 alarms).
- It waited for the translation of commits that a rewind during the outage had superseded, and did not accept a clamped
  rewind, which was durable 1.7 s after the link's return (250 alarms).

## Round 1

| | Links | Sites | Workers |
|---|---|---|---|
| Commit | b8cfa24 | c36993f | 6eadd11 |
| Load average | 49-205 | 115-211 | 93-310 |
| Saved / aborted records | 48,202 / 4,915 | 38,246 / 4,340 | 48,060 / 5,434 |
| Deliveries to groups | 457,143 | 315,481 | 378,170 |
| Fetched offsets | 51,704 | 40,729 | 39,972 |
| Unplanned / planned moves | 18 / 18 | 21 / 12 | 15 / 18 |
| Lost, duplicated, reordered, altered or skipped | 0 | 0 | 0 |
| Repeats in planned moves | 0 | 0 | 0 |
| Slowest acknowledgement after the first 15 s | 0.7 s | 10.4 s; 37.6 s at the stopped site | 15.0 s |
| Maximum checkpoint age | 5.4 s | **15.2 s** | **33.8 s** |
| Age samples above 10 s | 0 of 36,782 | **165** of 27,644 | **751** of 27,617 |
| Peak second over budget | 0.970 | 0.971 | 0.973 |

P1 to P4, P6, P7 and the bounds on repeats held. The checkpoint age exceeded 10 s twice:

- **Sites:** only during the broker failovers, when `OffsetFetch` itself failed for up to 12.1 s. Otherwise the maximum
  was 4.6 s. guarantees.md makes this exception; P5 as designed does not.
- **Workers:** before the first fault, for 34 s at a load average of 255-310, when the brokers needed up to 15 s for a
  local write. CPU starvation is the likely cause. Through the faults that followed, the maximum was 5.6 s.

## Round 2

The same scenarios, once each, at fcc0293. Later commits are not covered. The ten doctorings, applied to this check's
first record, failed the corrected checker too.

| | Links | Sites | Workers |
|---|---|---|---|
| Load average | 44-52 | 17-61 | 18-65 |
| Saved / aborted records | 48,586 / 5,122 | 38,667 / 4,073 | 50,286 / 5,483 |
| Deliveries to groups | 460,596 | 319,698 | 399,766 |
| Fetched offsets | 52,592 | 39,845 | 45,201 |
| Unplanned / planned moves | 18 / 18 | 21 / 12 | 15 / 18 |
| Lost, duplicated, reordered, altered or skipped | 0 | 0 | 0 |
| Repeats in planned moves | 0 | 0 | 0 |
| Slowest acknowledgement after the first 15 s | 0.4 s | 16.3 s; 36.2 s at the stopped site | 0.4 s |
| Maximum checkpoint age | 4.1 s, and one false sample of 10.0 s | **11.6 s** | 5.1 s |
| Age samples above 10 s | 0 of 37,400 | **90** of 27,450 | 0 of 31,150 |
| Peak second over budget | 0.971 | 0.967 | 0.972 |
| Time above 90% of the budget, into / out of Harbor | 18 / 24 s | 2 / 18 s | 25 / 25 s |

P1 to P4, P6, P7 and the bounds on repeats held. The checkpoint age again exceeded 10 s during the broker failovers,
within the exception in guarantees.md. The 33.8 s of round 1 did not recur at the lower load.

In the false sample the target already held offset 410 and later got 381. No committed record lies between them, so the
position was current throughout; the checker ignores offsets fetched before a rewind.

## Where the documents promised more

| Statement | Observation | State at fcc0293 |
|---|---|---|
| Every committed record appears in each copy | In each run, 1,606 to 4,053 copies of records that the origin had compacted were never read. Each had a later record with its key. | exactly-once.md and limits.md now say so. The P2 row of guarantees.md does not. |
| Checkpoints are at most 10 s old while the link is up | Up to 15.2 s during broker failovers; 33.8 s on an overloaded machine | failover.md and guarantees.md assume available brokers |
| `failover` names subscriptions that would miss a remote topic | It also warns about classic groups that use the documented pattern | The warning remains; it no longer tells the user to change the subscription |

## Not covered by the first check

- Scale: this is under 1% of the `bixby` record rate and about 0.1% of its groups, so it says nothing about P5 at that load.
- Packets: the shaper models wire bytes, and smooths bursts when it is short of CPU. There was no loss or cross traffic.
- Power loss, unclean elections, retention, recreated topics and the preserved codec.
- Conflicts, seeding, position expiry, auto-commit, transactional commits, and `assign()` and Streams groups.

## Second check

Made by another model that wrote no product code and did not read `load` or `checker`, with a new recorder and checker.
It applies the checks in the first table, except rewinds, and adds: the producer's codec is preserved (batch attributes
in the copies' segments), and no aborted offset commit is translated.

Each site has four topics, with 15 partitions and about 250 records/s in total:

- JSON of up to 700 KB with multi-byte text. A tenth contains the split frames' placeholder bytes `FC` to `FF`.
- Random bytes.
- JSON that the producer compresses with gzip, snappy, lz4 or zstd.
- Two interleaved transactional producers that abort a quarter of their transactions.

Records have null and empty keys, values and headers, forwarded origin headers and three-day-old timestamps. Each record
read is compared byte for byte with the one sent. `jcmd Compiler.codelist` confirmed that Harbor decoded split frames.

Each site starts eight groups: classic, KIP-848, auto-commit with and without the interceptor, `assign()` with and without
auto-commit, one that lags by 20 s, and one that commits offsets in transactions and aborts commits of unprocessed offsets.

| Run | Setup | Faults, with unplanned and planned moves between them |
|---|---|---|
| Links, workers | 3 workers per site, 8 Mbit/s, Harbor on 3.9.1, no KIP-848 group | Two cuts of Harbor, with a JSON and a random backlog and a worker killed after each; a kill, two pauses, a join, a rolling restart |
| Brokers, sites | 2 workers per site, 24 Mbit/s | One broker each killed, paused and wiped; North dark, two moves and failback; Harbor rebuilt empty with the same cluster ID |
| Failover | 2 workers per site, 8 Mbit/s | A planned move during a cut; failback 8 s after the consumers crashed. Added to reproduce the findings. |

**The checker can fail.** Each of 15 doctored records added the expected violation: a dropped, duplicated, reordered,
altered, misrouted, aborted, unsaved or undelivered record; a wrong origin header; an offset raised by 60; an offset past
the end; 14 s without a translation; a repeat after a planned move; an old repeat after an unplanned one; a burst.

It was corrected for three false alarms: commits that a move had superseded, the interceptor's documented repeats from a
copy's first record, and the documented skip of a group that moves before its first commit, which it now counts separately.

### Results

Round 1 was at c6a7017 and round 2 at 036d545. Later commits, among them 3dae025 and e17a838, are not covered.

| | Links, workers 1 | 2 | Brokers, sites 1 | 2 | Failover 1 | at dcf9679 | 2 |
|---|---|---|---|---|---|---|---|
| Load average on 32 vCPUs | 86-204 | 58-211 | 133-303 | 33-51 | 42-94 | 114-160 | 27-40 |
| Saved records | 148,076 | 143,450 | 170,156 | 139,441 | 53,129 | 59,253 | 75,838 |
| Fetched offsets | 76,991 | 69,443 | 96,969 | 80,910 | 30,877 | 27,920 | 42,837 |
| Lost, duplicated, reordered or altered; translations that skip | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| Slowest acknowledgement, except while a site is dark | 21.9 s | 31.3 s | 12.3 s | 16.6 s | 0.6 s | 9.9 s | 0.7 s |
| Maximum checkpoint age | **32.9 s** | **47.9 s** | **46.5 s** | 13.2 s | 5.8 s | **18.7 s** | Below 10 s |
| The same, to a site where the group's consumer crashed | 39.9 s | 23.3 s | 36.2 s | 43.0 s | 1.3 s | 46.7 s | 44.1 s |
| Planned moves with repeats after exit code 0 | **14** of 28 | **7** of 28 | **2** of 32 | 0 of 32 | **8** of 16 | **8** of 16 | 0 of 8 |
| Peak second over budget | 0.885 | 0.900 | 0.939 | 0.951 | 0.908 | 0.754 | 0.910 |

P2, P3, P4, P6 and P7 held, and no acknowledged write was lost. P5 failed in every run with a load average above 150,
and with it the bound on repeats in five moves of round 1 and one of round 2. Local writes then took 10 to 31 s, so those
runs cannot separate the workers from CPU starvation, for P5 or for P1's latency. In round 2 the age was at most 6.1 s
through the worker faults, 5.8 s around the dark site and 6.7 s around the rebuild; the 13.2 s was during broker failovers.
P5 for a worker crash during a backlog remains unconfirmed.

| Finding | State at 036d545 |
|---|---|
| `failover` exited with 0 when a live source missed a query or was cut off. Groups repeated up to 1,495 committed records. | Fixed by 257712f and a201083: it waits, or exits with 1 |
| `failover` exited with 0 while dead members at the target withheld the translation. Groups repeated up to 4,197 records. | Fixed by dcf9679 |
| P5 does not hold towards a site where a consumer crashed, until its session or transaction times out | Stated in guarantees.md and failover.md |
| failover.md said that `latest` skips nothing in a partition without a commit. A group with no commit at all skipped 2,226 and 930 records. | The statement is corrected; the limit remains |
| failover.md says that a planned move or failback repeats nothing. Soon after an unplanned move during a cut, it delivered up to 404 records again: processed at the first site and not yet repeated at the second. | Open, in the wording. These are round 2's seven moves; none repeated a record of the site that it left. |

In the first Failover run the crashed consumers still sent `LeaveGroup`; the later two suppress it.

Not covered: scale, packet loss, power loss, unclean elections, retention, compaction, rewinds, conflicts, position
expiry, Streams groups and a rebuild with a new cluster ID. The link was above 85% of its budget for at most 18 s per run.

## Third check

Made by a third model that wrote no product code and did not use `load` or `checker`. It aimed at the changes since
6ff8d8b: takeovers from stored progress, the new batch and frame encoders, lazy offset syncs and the validation of restored
origins. It extends the second check's recorder and checker to 65 partitions per site:

| Addition | Check |
|---|---|
| Truncated and corrupted JSON; null, 0-3 byte and up to 1 MB values; large keys and headers; 300 headers; timestamps 0 and 2^63-1; each with all five producer codecs | Every byte of key, value, headers and timestamp |
| Compacted topics, plain and transactional, with tombstones, idle partitions and old timestamps | A record may be absent only if a later one has its key, or if it is a tombstone of a topic that expires them after 3 s |
| Topics with 25-30 s of retention that become idle, or get only aborted records | Live readers get every committed record; workers' logs are searched for incidents |
| Probe groups, each of which commits random offsets once, also inside gaps, at an origin or a copy | No fetched translation skips a record; the final one repeats none |

Those topics roll segments every 2 s, and brokers compact, delete and expire producers every 1-2 s. In run C all three Harbor
workers had decoded split frames and started their compression threads.

**The checker can fail.** The second check's 15 doctorings each failed on run F, which is otherwise clean. So did three new ones
on run A: probe translations raised by 1, lowered by 1, and records dropped from a compacted copy. One false alarm was corrected:
with old timestamps the origin broker had expired a stock producer's state and stored its retry twice. The copies had both records, as they should.

### Results

| Run | Brokers, workers per site | Faults |
|---|---|---|
| A | 1, 2 | A cut; kills, pauses and a move in its backlog; all East workers killed, then paused in their backlog; a broker restart |
| B | 1, 2 | Twice: a broker restart, then every worker paused in turn |
| C | 3, 3, production JVM options | The second check's "Links, workers" at 2.5 times its JSON rate |
| D | 3, 2, Harbor on 3.9.1 | A cut, followed by a kill, a move, a pause and failback; a broker each killed, paused and wiped; North dark, two moves and failback |
| E | 1, 2 | As B, once, at the same time as D |
| F | 3, 2 | D's first part, with default broker intervals, fewer requests, 12 groups and one transactional producer per site |

Topics have one replica per broker. The budget was 8 Mbit/s in D and F, otherwise 16 Mbit/s.

| | A | B | C | D | E | F |
|---|---|---|---|---|---|---|
| Commit | d8e0d4d | d8e0d4d | 5bdfbf1 | 5bdfbf1 | 5bdfbf1 | 5bdfbf1 |
| vCPUs; typical use | 4, shared | 4, shared | 16; 90-100% | 16; 90-100% | 16; 90% | 16; 50-85% |
| Saved records | 154,090 | 102,406 | 410,273 | 123,440 | 65,838 | 34,407 |
| Fetched offsets | 96,249 | 47,932 | 138,431 | 91,975 | 49,065 | 14,643 |
| Lost, duplicated, reordered, altered or skipped | 0 | 0 | 0 | 0 | 0 | 0 |
| Probe translations that repeat a record | **13** of 82,056 | 0 of 85,476 | **7** of 111,588 | | | |
| Maximum checkpoint age | Not judged | Not judged | **14.3 s or more** | **33.1 s** | Not judged | 4.4 s |
| The same, to a site where the group's consumer crashed | | | 21.2 s | 52.7 s | | 2.3 s |
| Slowest acknowledgement without a broker fault | Not judged | Not judged | 8.2 s | 7.3 s | Not judged | 3.9 s |
| Peak second over budget | 0.782 | 0.860 | 0.920 | 0.851 | 0.857 | 0.860 |

P2, P3, P4, P6 and P7 held in all runs, and no acknowledged write was lost. P5 held only in F, which was added because the
check's own load saturated the cores in C and D. So C and D are outside the assumptions of guarantees.md, but they fail P5 as designed:

- **C:** 14.3 s when a Harbor worker was killed in a backlog. The recorder read only 8 of the 50 partitions of
  `__sitemirror.clamped-positions`, so for 19 of 24 groups the age runs from the record's arrival. Without that correction it is 34.3 s.
- **D:** about 15 s around the kill in the backlog, 23.9 s during the broker failovers, and 33.1 s after North's return, until shortly
  before `/ready` returned 200. Three groups that moved during the failovers repeated 44 to 84 records beyond the bound.

Of 57 planned moves, six in D delivered 208 to 499 records again. All were outstanding from the unplanned move before, as failover.md describes.

| Finding | State at 5bdfbf1 |
|---|---|
| A healthy origin raised `origin_unverified` 7 times in B. In the two partitions examined, the last record was a tombstone, followed by a new leader epoch and an aborted transaction. | Changed by 735c8ca. None in C, D or E, whose load produces that sequence only by chance. No run raised `origin_diverged`. |
| `duplicate_records` is raised without a duplicate on idle copies with 25-30 s of retention: 137 times in C to E | Remains; exactly-once.md says so |
| "No error at any lag" was false for an offset inside a compaction gap of a copy. These are the 20 probes; they repeat superseded records. | Remains; offset-syncs.md and failover.md say so |
| `records_lost` also names offsets that held only aborted records and markers: 67 times in C to E | Remains; a worker cannot know what deleted offsets held |

Not covered: later commits, among them b05de39 and 3c55766; scale; an actual restore or rebuild; packet loss, power loss and
unclean elections; rewinds, conflicts, position expiry and Streams groups. P6 was tested lightly: the link was above 85% of its
budget for at most 17 s per run. P5 without saturation rests on one run of 107 s, with no broker or site fault.

## Fourth check

Made by a fourth model that wrote no product code and did not use `load` or `checker`. It aimed at the changes since bc58c34:
claims, alternate transactional IDs, `/ready` and the renamed incidents. It keeps the third check's recorder and checks,
without the probe groups, at about 300 to 450 records/s, and adds:

| Promise | Source | Check on the record |
|---|---|---|
| Rewinds propagate, in causal order | failover.md | Nine groups commit random offsets every 0.7, 3 or 13 s, with a sequence number as metadata. No translation is above its commit, late, or older than the one before it. A planned move starts at the last commit. |
| Copying and translating continue without a transactional ID | guarantees.md | Copy lag and checkpoint age while `ListTransactions` shows the IDs as prepared |
| `/ready` is not 200 while a copy is behind | failover.md | Each worker is polled every 0.5 s. At a 200, no record acknowledged over 14 s ago is missing, unless the body names its origin. |
| A move after a 200 repeats only the last seconds | failover.md | The age of the oldest repeat |
| `offsets_deleted` names the exact range | guarantees.md | A copy equals the origin's sequence without the logged ranges |

| Run | Brokers, workers per site | Faults |
|---|---|---|
| G | 1, 2 | All 48 sink and position IDs of East and Harbor get an incomplete transaction. Their workers are then paused and resumed three times, cut from the broker while paused, and one is killed. Three moves; both brokers restart. |
| H | 1, 2, Harbor on 3.9.1 | `max.message.bytes=70` makes a copy reject a takeover's markers, and `__sitemirror.checkpoints` those of translations. Then pauses, moves and restarts. |
| I | 3, 2, North on 3.9.1 | A frozen broker and paused workers at two sites; Harbor dark; failback at the first 200, after 48 s of backlog |
| J | 1, 2 | A cut, a worker killed in its backlog, and failback; a cut longer than the retention of two topics; pauses |
| K | 1, 3, East on 3.9.1 | As G |

For G and K, the recorder gives a partition of its own a higher producer epoch, and adds it to the worker's transaction with one
raw `AddPartitionsToTxn` request. A first attempt let that partition reject markers by size. The coordinator then also drops the
other transactions in the same response, which blocked both IDs of two shards: a documented limit. That run was ended early and not checked.

**The checker can fail.** Each of 22 doctorings of run G added the expected violation: 16 earlier ones, a lost rewind, a translation
raised or lowered by 1, an old translation written again, a wrong start after a planned move, and a late copy while `/ready` is 200.
Two false alarms were corrected: copies of the recorder's own topic counted against P3, and four age samples waited for a commit
that the next one had reverted.

### Results at fa7ba99

| | G | H | I | J | K |
|---|---|---|---|---|---|
| Median use of 18 vCPUs | 58% | 44% | 79% | 62% | 73% |
| Saved records | 76,468 | 52,994 | 47,752 | 73,818 | 80,393 |
| Fetched offsets | 117,812 | 61,627 | 56,651 | 86,797 | 112,878 |
| Rewinds | 5,950 | 5,391 | 5,402 | 5,590 | 6,203 |
| Transactions seen incomplete for over 5 s; claim IDs | 48; 112 | 11; 14 | 0; 21 | 0; 0 | 48; 91 |
| Lost, duplicated, reordered, altered or skipped | 0 | 0 | 0 | 359 expired, all logged | 0 |
| Repeats in planned moves | 0 | 0 | | 0 | 0 |
| Slowest acknowledgement without a broker fault | 1.0 s | 1.9 s | 2.4 s | 1.0 s | 1.2 s |
| Maximum checkpoint age without a broker fault | 6.6 s | 7.2 s | 7.5 s | 3.4 s | 7.6 s |
| The same with one | 22.0 s | 21.2 s | 12.1 s | | 30.1 s |
| Copy lag with incomplete transactions, current timestamps | 6.5 s | 5.6 s | | | 5.7 s |
| Peak second over budget | 0.600 | 0.915 | 0.860 | 0.929 | 0.716 |

P1 to P7 held within the assumptions of guarantees.md. In G, H and K the broker fault is the restart of a site's only broker.
Acknowledgement times include a `linger.ms` of up to 1.5 s. Old timestamps waited for the coordinator's restart, up to 132 s, as
documented. The failback in I repeated 135 records, none processed more than 1.7 s before.

| Finding | State |
|---|---|
| When a source's position shard reloaded, a healthy target got an older commit than it had, for about 0.4 s. That undid rewinds, one of them 16 s after its translation. 24 positions in two events of G. | Changed by a7cfc20 |
| `/ready` answered 200 for up to 3.5 s after a worker's eviction, although a copy was up to 54 s behind. All three takeovers of that copy in H. | Changed by e7360f5 |
| With two deleted ranges in one partition, the log has both and `status` only the last | Reported |
| Just after a worker resumes, `/ready` counts partitions at both owners: "2 of 103" of 66 | Reported |

Two observations in I are not counted as findings. At Harbor's restart, 84 positions were older for one poll, among them the
application's own commits at Harbor, which points to the coordinator's loading. And `/ready` was 200 while the recorder lacked records for
31 s, but its readers had Kafka's 30 s request timeout and a frozen broker, so the record cannot tell which was late.

Of the third check's open findings, P5 with a worker killed in a backlog held (3.0 s in J), and so did P5 at a site's return (7.5 s in I).
No run raised `duplicate_records`, `possible_duplicates` or `origin_unverified`, so the second is untested.

Not covered: scale, packet loss, power loss, unclean elections, restores, offsets in compaction gaps, conflicts, position expiry,
Streams groups, and permanently incomplete transactions with three replicas. The link was above 85% of its budget for at most 11 s per run.

### Results at 4ec9ebc

G, H and I once more. H ends with J's first cut and failback. The readers now have a request timeout of 3 s and the
non-transactional producers one of 5 s. Later commits are not covered.

| | G | H | I |
|---|---|---|---|
| Median use of 18 vCPUs | 73% | 43% | 68% |
| Saved records | 79,805 | 80,508 | 47,261 |
| Fetched offsets | 118,476 | 85,083 | 54,779 |
| Rewinds | 6,112 | 7,874 | 5,399 |
| Transactions seen incomplete for over 5 s; claim IDs | 48; 146 | 20; 36 | 1; 17 |
| Lost, duplicated, reordered, altered or skipped | 0 | 0 | 0 |
| Repeats in planned moves | 0 | 0 | |
| Slowest acknowledgement without a broker fault | 1.1 s | 1.9 s | 3.4 s |
| Maximum checkpoint age without a broker fault | 7.8 s | 7.1 s | 7.1 s |
| The same with one | 27.9 s | 23.7 s | 16.6 s |
| Copy lag with incomplete transactions, current timestamps | 6.8 s | 8.3 s | |
| Peak second over budget | 0.906 | 0.933 | 0.865 |

P1 to P7 held within the assumptions of guarantees.md. The promise about `/ready` did not. The failback in I repeated 229 records, none
processed more than 2.6 s before.

| Finding | State at 4ec9ebc |
|---|---|
| An older commit after a source's reload | Did not recur. Before the change it appeared in one of the five runs, so that is weak evidence. |
| `/ready` is 200 after an eviction although a copy is behind | **Narrowed, not fixed.** One poll got a 200 in four of six evictions in H, between "does not answer" and "lag is not known yet". In three, a copy was 16 to 29 s behind. |
| A healthy origin raised `origin_unverified` | New: four times in H, at takeovers of two idle copies with 30 s of retention. No record was missing. |
| Partitions counted at both owners | Remains |
| `status` has only a partition's last deleted range | Not tested again |

With the shorter timeout, I had no 200 with missing records. At Harbor's restart 79 positions were again older for one poll, 14 of them the
application's own commits. After H's cut, 12 positions at the third site fell to Harbor's last, lower commits, as positions.md specifies for concurrent generations.

### Run H at a7fb95a

After a009f58, only H was repeated, in its first form, on 12 vCPUs at 57%. Of 54,353 saved records none was lost, duplicated, reordered, altered or
skipped, with 61,244 fetched offsets and 5,428 rewinds. The peak second was 0.924 of the budget.

- **`/ready` held.** It gave no 200 with a copy behind, through eight pauses. At a 200 the oldest missing record was 6.0 s old.
- **P5 did not hold for three of 21 groups: 106 s.** The two faults left both transactional IDs of one Harbor shard incomplete, a limit that positions.md states.
  That shard neither translated nor exported until the broker restarted. `status` reported it and `failover` exited with 1,
  though with the inexact reason "no running worker". Afterwards 8 positions of a group that had moved twice meanwhile fell to its lower, earlier commits.
- The cut that preceded `origin_unverified` was not repeated, so that finding remains open.

## Fifth check

Made by another model that wrote no product code, with new clients and a new checker, after positions began to merge by progress.

    bin/sitemirror testbed up --dir D --profile small --brokers 3 --broker-property log.cleaner.backoff.ms=2000

Each move has its own topics and six groups: Java 4.4.0 classic, KIP-848 with a client-side and with a broker-side pattern, `assign()`,
transactional, and librdkafka. They keep the defaults, so `latest` and a commit every 5 s; the transactional one commits every 2 s.
Each site also has a plain and a transactional topic, with a quarter aborted. All topics together get about 300 records/s of 1 KB.

| Faults, in order | Moves |
|---|---|
| None, then Harbor cut for about 40 s | Rapid; rewind; an old consumer closes; new partitions, topic and origin; a copy deleted under stopped and under running groups; idle partitions; a raised position; plain subscriptions; stateful Streams; both sides of the cut; a trial run |
| One worker killed, two paused | 15 s of overlap; there and back; planned failback |
| East dark, then back | Unplanned, also after the overlap and after new partitions and a new topic; failback after `/ready` |
| A Harbor broker killed, which leaves an offsets partition below `min.insync.replicas` | Planned, also of a client that commits a stale leader epoch |
| North cut from Harbor, then rebuilt empty | A start on clamped positions and a move on; a move to the site that holds the lost records |
| East's workers stopped while a member's tombstone is cleaned | Away while they are stopped, and a planned move back |

| Promise | Check on the record |
|---|---|
| P1 | The slowest acknowledgement outside broker faults is reported |
| P2, P3, P7 | Each copy's key sequence equals the saved one at both isolation levels, with the same value and partition; topic names at the end |
| P4 | Each group receives every record that was saved after its first delivery |
| P5 | No repeat was first delivered more than the commit interval plus 10 s before the move or outage, if the target held it 4 s before the move |
| `failover`, `/ready?group=` | The state and each known count equal what the next consumer skips and repeats |
| `/ready` | Within 10 s of a 200, the observer has read the plain records that were 15 s old, except from sites that the body names |

**The checker can fail.** Eight alterations of the first record each added the expected failure: a dropped, duplicated, reordered,
altered, aborted or undelivered record, an old repeat, and a repeat after exit code 0. These false alarms were corrected:

- It took a copy's offset for the origin's in the rewind, and one producer reused keys.
- It counted the rebuilt North's new copies as duplicates, and expected Harbor's records at North during the one-way cut.
- It expected the predicted repeats of a clamped start although those records never arrived.
- The transactional client hung in `TxnOffsetCommit` after its topic was recreated. It now replaces its producer after 15 s.
- Two planned moves of run 3 fell into Harbor's cut and rightly exited with 1. They now wait for the link.

### Results

| Run | Commit | Load average on 32 vCPUs | Saved records | Moves | Lost, duplicated, reordered or altered | Slowest write | Findings |
|---|---|---|---|---|---|---|---|
| 1 | fba1714 | 31-127 | 101,965 | 174 | 0 | 1.2 s | 1-5 |
| 2 | e302116 | 66-148 | 96,578 | 208 | 0 | 2.8 s | 1-6 |
| 3 | e3f71b0 | 93-314 | 98,920 | 208 | 0 | 3.6 s | 1-7 |
| 4 | 9a9c659 | 36-124 | 99,336 | 208 | 0 | 1.3 s | 1-5, 7 |
| 5 | d55adc3 | 48-93 | 101,144 | 208 | 0 | 1.3 s | 1-3, 5-8 |

Run 1 had no broker-side pattern, and wrote nothing at the rebuilt site. Every move that no finding names passed in every run.

| | Finding | State in the last run |
|---|---|---|
| 1 | A suspended `assign()` consumer closes after the group has moved on. Its commit counts as a rewind: 113 to 120 repeats, after `/ready?group=` returned 200. | Open. A failback that starts with a seek writes the same log. |
| 2 | A new topic matches a client-side pattern. The group skips all its records, up to 95. | Fixed for `subscribe()` and a name that extends a subscribed one; other names were not tried. Open for `assign()`. |
| 3 | A copy is deleted under running groups. Most reread it. A KIP-848 consumer skipped 5 records in run 1. With a broker-side pattern the offsets return to the log start, and in runs 2, 3 and 5 the restarted consumer got nothing from one partition. Run 5 showed that Kafka had not assigned it. | Open. Stopped groups resume exactly. |
| 4 | After the rebuild, `verify` at Harbor says that the copies match and exits with 0. Harbor lacks records that East holds, and over 30,000 are not comparable. | Fixed: it exits with 1 |
| 5 | A group that subscribes to the plain name of a topic with one origin is `ready`. It would read nothing at the target. | Open. With two origins it is refused. |
| 6 | The group moves while East's workers are stopped and its commits are compacted. East's last commit then counts as a rewind, and replaces Harbor's: 61 and 64 repeats after exit code 0. | The repeats remain. `failover` now exits with 1 and counts them exactly. |
| 7 | `/ready?group=` returns 200 and "ready" for a group that is clamped by about 90 records of an unreachable origin. | As failover.md specifies, but the body names neither fact |
| 8 | A group reads to 41 at North and to 61 at East, and is reset to 2 there. `failover` to North counts 78 repeats in two partitions; the consumer goes back 118 records. | New in run 5. The check now expects exit code 1 after a rewind and compares the count; earlier it expected 0. |

Not covered: P6, a position past the log's end, checkpoint age other than through repeats, scale, compacted topics, conflicts, `groups.latest`,
and the five minutes after which default clients discover a new topic.
