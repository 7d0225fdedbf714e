# Audit, the views of status, and actions

## Problem

In a trial of 023d4171, no output said who is affected by a site's loss. The dry run printed 100 of 20,000 groups in name order, and showed a running group only as
`active at source`. One outage was four problems, one with an exception's class name. The site-wide `/ready` answered 200 while the start gate refused stranded jobs.

## The audit is the verdict with one site assumed dark

| Option | Result |
|---|---|
| Leave the site out of the query | Exactly the later verdict, but it discards what only that site knows: a plain subscription, an unmirrored topic, a group whose first checkpoint has not arrived. |
| Ask it, and assume that it is dark and runs no group | Chosen. `MoveSites.assumeLoss` changes four conditions of `MoveAssessor`. A stopped group's repeats are then known, and the findings include those of the later gate. |

One query assesses the loss of every other site, so `status --groups`, the page and the metrics are the same audits. `/ready` runs it over the groups that have had a transactional checkpoint, at its own site only.
Each page is assessed and dropped, because the summaries of 200,000 groups would not fit beside a worker's positions. A worker audits only while a scrape or the page reads the result.

A topic that exists only at the lost site fails the audit, although its producers may never move. Success without that evidence would be a guess; `--producer-topics` states the intent.

## Eight actions, twenty states

Merging the states into their actions was rejected. Scripts compare `state` with `READY`, `REWOUND` and `INEXACT`, and `accept=diverged` must not also accept `would skip`.
The action is the most urgent among all findings, so a running application no longer hides its state stores.

## All sites

A command has one site's certificate, so its worker asks the others. They had refused their status altogether. They now give figures and problem counts, and name only topics that the receiver also has.
A site is called dark only if at least two others answer and neither reaches it.

## New groups at the gate

A group without a summary may be new, misspelled, or read only unmirrored topics. A second query asks the other sites for groups that they would not describe, and their checkpoints must be current. A misspelled name still passes.

## Speed

The targets are 5 s for 20,000 groups and 9,000 partitions, and 30 s for a dry run of 200,000 groups. **Neither is shown to be met.** All three sites and the command shared three cores, which were
70% to 80% busy before the command. Each group has 10 positions and is stopped at North, and one producer writes 20 to 50 records/s. The builds were not timed alternately.

| Build | Partitions per site | Workers per site | Command | Seconds | The command's CPU seconds | Highest checkpoint age; idle 0.7 s to 1.7 s |
|---|---|---|---|---|---|---|
| 7e094278: four pages in flight | 200 | 2 | `audit` | 70.2 (first, directly after attaching a profiler), 15.1, 12.9 | | 27.7 s, 1.9 s, 2.0 s |
| | | | `status --groups` | 12.8, 11.6, 10.6 | | 2.0 s |
| One lookup of the log starts per query; no work after the requester's timeout | 9,000 | 1 | `audit` | 22.8 (first), 15.5, 19.2 | 5.9 | 4.6 s, 1.8 s, 5.4 s |
| | | | `audit`, North cut off | 26.5 | 5.6 | 3.9 s |
| | | | `status --groups` | 15.8, 23.2 (beside a second command), 14.9 | 6.0 | 1.9 s |
| | | | `status --topics` | 4.2, 4.7, 5.1 | 2.4 | 0.9 s |
| | | | `status --all-sites` | 6.1, 4.8, 5.0 | 2.4 | 0.9 s |
| bc7631d8: also fewer streams in the assessor, and a larger initial heap | 200 | 2 | `audit` | 19.5 (first), 6.2, 6.2, 6.5 | 4.5 | 5.0 s, 1.6 s, 1.4 s, 1.8 s |

- The changes were not measured one at a time. The two of the last row together saved 1.4 s of the command's CPU time. Of the rest, 2.3 s is the start of any command.
- Every page had refreshed the log starts, and a refresh of over 400 ms makes them unknown. Pages were then described twice, and 4,266 groups still ended unverified. No later audit had any.
  The first guess, that live records keep the end of a copy unknown, was wrong: loading an offset map also advances the known end.
- A worker's first query runs uncompiled code on the position thread, and raised the age to 5 s. That thread has nice -15, so on shared cores it starves the brokers: with 9,000 partitions and
  two workers per site, a first audit under the profiler stalled all three sites for over two minutes.
- The run with 200,000 groups failed during their creation, when the overloaded broker answered a commit with `NOT_COORDINATOR`.

## Open

- Each query of `failover` and of the start gate waits 4 s for a dark site, so `failover --consistent` took 20 s. Only the audit omits sites without a connection.
- `RunbookIT` adds no fourth site, and runs no client through a gateway. It checks only the path of the failback's site-wide `/ready`, which other tests' groups can keep at 503.
