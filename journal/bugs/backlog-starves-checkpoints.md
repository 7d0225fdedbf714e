# A backlog makes checkpoints older than 10 s

Partly fixed; [the admission rule](../backlog-admission.md) has since replaced design 4. Found by the full-load recovery benchmark: 21 to 48 s with a killed worker. Checkpoints had priority on the link, but not in workers and brokers.

`ImportDelayMonitor` detects late shards, and `BacklogThrottle` then limits backlog fetches. `BacklogThrottleTest` and `ImportDelayTest` cover them.
The remaining miss needs the full load on a nearly saturated machine. `OpenCheckpointAgeBugsTest` models it by slow transactions, not by CPU time.

## Runs

    bin/sitemirror bench recovery --outage 180s --budget 400Mbit --workers 3 --kill-worker --group-ramp-up 15s --warm-up 25s --seed N --json

All ran on 32 vCPUs of shared hosts. Times are in seconds. A star marks a run whose vCPUs waited over 700 s for the host.

| Design | Seeds | Oldest checkpoint | Recovery |
|---|---|---|---|
| a6ff76c | 911-913 | 32.3, 25.9, 23.7 | 43.0, 39.4, 40.6 |
| 1. On above an age of 3 s, otherwise off (ae4422d); alternating with the row above | 911-913 | 17.1, 13.4, 10.1 | 64.9, 52.0, 41.9 |
| 2. Halves above 3 s, rises by 20% per second; the floor only keeps the backlog shrinking | 921, 922 | 18.4\*, 16.7 | 130.6\*, 86.3 |
| The same with `--outage 100s` | 924 | 13.3\* | 340.6\* |
| The same above 2 s | 925 | Stopped after 600 s\* | |
| a6ff76c | 931-933 | 38.5, 27.2, 17.1 | 46.4, 42.9, 37.6 |
| 3. As 2, above 2 s; the floor follows the producers (2280dee); alternating with the row above | 931-933 | 8.6, 12.4, 8.4 | 254.8, 238.8, 212.4 |
| 4. As 3, with a [measured floor](throttled-backlog-grows.md) and a rise of 5% to 20% (9538749); not alternated | 961-963 | 11.2, 6.4, 9.2 | 183.4, 170.9, 173.9 |

Design 2 also ran as plain `bench recovery --kill-worker`, which leaves Harbor one worker. Seed 923 did not recover: the load was not sustained, the age reached 83 s,
and 11.9 million reads of copies were missing when the checker gave up. Its logs were not kept, so the cause is unknown. Seed 926 did not start, because
the stopped run had filled the disk.

## What the traces showed

Designs 2 and 3 had temporary traces: per second in workers and checker for 2, and only the lateness of the checker's fetches in seeds 931-933.

- With design 2, the link's return and the takeover stayed below 9 s. The violations began 25 to 30 s later, once the limit had risen and 28 to 30 vCPUs were busy.
- The workers then measured ages of 3 to 6 s, and the checker 13 to 17 s. In seed 924 its `OffsetFetch` requests took up to 3 s, and its observations were up to 8 s late.
  It counts a position as unchanged until it sees the change, so that time counts as age. Whether the broker or the checker was slow was not isolated.
- In seeds 931-933 the observations were up to 26.0, 16.0 and 9.5 s late with a6ff76c, and 5.1, 7.0 and 3.0 s with 2280dee. All these ages are therefore loose upper bounds.
  The checker was not changed. The violation of seed 932 began in the second of its latest observation, at the limit's first peak.
- Seed 921 and one run of design 1 exceeded 10 s at the groups' first commits, before any backlog. That is a separate miss.
- Design 4 also has [a heap leak fixed](takeover-retains-first-batch.md); its three changes were not measured separately. Seed 961 exceeded 10 s at the first commits (11.2 s),
  and about 140 s into the backlog (10.1 s), when a worker reported 8.9 s for an unknown reason. The link's return and the takeover stayed below 10 s in all six runs of both commands.
- With one worker left, design 4 reached 12.6, 10.5 and 9.6 s, from 80 s into the backlog, while the workers reported at most 8.2 s.
  [First commits](import-limited-by-commit-rate.md) violated P5 in every run of that command, also with a6ff76c.

A later trace of the default command (seed 1003: 20.9 s, recovery 172 s) timed each step. Its peak was 98 s into the backlog, while the brokers' log cleaners ran.
The one remaining worker's position thread used 0.76 vCPU, and its collector 0.62. A transaction took 4.5 s, of which 2.3 to 3.1 s were the wait for its unclamped values, although a produce request took 47 ms on average.
A position needed two such rounds, and three if its lookup was pending. `StateAppender` now sends the waiting batches in one request, and a pending lookup
[costs no round](import-limited-by-commit-rate.md). `StateAppenderTest` covers the former.

[A further trace](position-thread-saturated.md) has the cause of that peak, and [another](slow-transactions-multiply-age.md) the latest runs.

## Wrong guesses and failed attempts

- A fixed floor never catches up with a faster producer. A limit that decayed whenever the backlog shrank let it grow again.
- A floor that only keeps the backlog shrinking made a recovery 3.4 times as long as the outage. On a slow host, committing clamped positions keeps the age near
  the threshold at any rate of copying, so the limit stays at its floor.
- "After 886 records, but committed 878" looked like a skip. `PositionHistory.resolveCommit` reports the age at which a commit arrived, with the position that it arrived in.

## Cost

A recovery at the full load takes about four times as long, and 0.9 to 1.4 times as long as the outage. A site whose positions are always over 2 s old recovers at the floor
whatever its budget. Not tried: a threshold relative to a site's usual age, and an outage of 30 minutes above 4% of the load.

## Further runs of design 4

With `bench recovery --kill-worker`:

| Two workers per site, seeds 941-943 | `9538749` | `a6ff76c` |
|---|---|---|
| Oldest checkpoint, s; P5: ≤ 10 | **18.9, 15.7, 16.3** | **30.5, 18.3, 20.9** |
| The same after the warm-up, s | **12.6, 10.5**, 9.6 | **30.5, 18.3**, at least **18.2** |
| Checkpoint age p99, s | 6.8, 4.7, 5.3 | 17.5, 10.8, 12.2 |
| Recovery, s | 165, 155, 147 | 53, 39, 39 |
| Largest worker RSS, GB | 1.6, 1.4, 1.4 | 2.6 in all |

With an outage of 30 minutes:

    bin/sitemirror bench recovery --scale 0.04 --budget 16Mbit --outage 30m --kill-worker \
        --group-ramp-up 180s --warm-up 240s --seed 951 --json

Both runs had 4% of the load and budget, and 4 vCPUs of a busy machine. The second had seed 953, a ramp-up of 30 s, a warm-up of 60 s, and
`-XX:TieredStopAtLevel=1` in all JVMs; its vCPUs were saturated. **Both violated P5 in the warm-up**, the first with 41 s. Its P1 violation was also then.

| Commit | Oldest checkpoint after the warm-up, s | Recovery, s | Largest worker RSS, GB | Violated |
|---|---|---|---|---|
| `f15fa78` | 9.1 | 285 | 0.95 | P1, P5 |
| `9538749` | **24.9** | 938 | 0.82 | P5 |
