# One verdict for a group's move, and commands that state intent

## Problem

At 023d4171, success was the absence of a known problem. `failover` exited with 0 while it printed an unknown number of skips. The state, the
skip count and the repeat count were three separate conditions over the same evidence, and only the first state was reported, so
`accept=stateful_streams` also hid `would skip`. A transactional job lost 1,616 of 2,000 outputs after a 200 of the start gate.

## Where the verdict is computed

| Option | Result |
|---|---|
| `position.core.MoveAssessor`, in the target's shard | Written first, and never called. The shard lacks the other sites' evidence (copy ends, subscriptions, foreign records), so it would need a second round trip per query. A command or gate of 023d4171 also reads the summaries of upgraded workers, and the reverse, so the summaries had to stay. It was a second implementation of about half of the refusals. |
| `position.query.MoveAssessor`, over the summaries | Chosen. The target's summary describes the plans that its committer has carried out. The assessor lists each finding once, and the state, both counts, the gate's status code and every message derive from that list. |

The released state names stay, because scripts pass them to `accept=`. `Verdict.Cause` has the finer causes, each with its next action, and the
manual groups the states by action. Two states are new: `subscription unknown` and `output stranded`.

A command marks the positions that it affects as pending. Otherwise the same request would describe the plan from before the command.

## Evidence of a subscription

While a topic has one origin, the records of a classic pattern consumer equal those of a plain one. These end the doubt: a broker-side pattern,
a subscription that lists the target's name or several origins, a commit under that name, or a declaration. An origin that the members have
not yet discovered is no evidence of a plain subscription; that guess had told pattern consumers to use a pattern.

- A request's declaration is not stored. A wrong one would otherwise last, and the gate has no authentication. Only its seeds remain.
- A declaration does not overrule a subscription that is known to be plain, and one that matches no topic or an unmirrored one is refused.
- `--topics '.*'` for many groups would seed groups × topics. `--accept subscription_unknown` serves mass moves instead.
- **Cost:** the documented move of 023d4171 exits with 1 the first time. Seven earlier reproductions need the declaration.
- **Not closed:** a start without `failover` or the gate, with `latest`, in a partition without an offset. Nothing of ours is in that client's path.
  Seeding a declared group before its first commit at every site was rejected, because it changes what `latest` means for each new group.

## One-way flows

A key in `flows` would have left the default wrong. The origin is now protected like an owner: it keeps its offsets of a group that has run
there until `failover --to`. A group that has never run there still gets positions, because without them a return with `latest` would skip.

## Pipelines

| Option | Result |
|---|---|
| Compare the commit's timestamp with the time until which the copies are complete | Needs two sites' clocks to agree, and the offset record precedes the marker by up to a transaction's timeout |
| Compare the checkpoint's arrival at the target with that time | Chosen. Both are the target's clock, and a checkpoint leaves after its marker. The margin is 2 s. |
| Prune the samples by the lag | The shard would have to poll the site's status. Twelve samples with growing intervals need nothing, and take about 400 bytes per transactional position. |

Thinning by interval alone dropped the last sample before a cut: a job at 100 was rewound to 1. That sample is now kept.
In `PipelineMoveTest`, a rewind repeats less than twice the lag plus 10 s, for lags up to 200 s. A job without a complete sample restarts at the first record.
The lag is that of the whole flow, so one paused topic keeps every transactional group of its origin waiting unless `output_stranded` is accepted.

## Commands

`delete-group`, `reset-offsets` and `rehearse` are answered once their effect is stored. Found while connecting them:

- The deletion commits offset -1, which `OffsetAndMetadata` refuses. No test had run that plan through the committer.
- After an hour a site has no position of a deleted group, and so exported no facts. An outdated checkpoint now makes it send them.
- A position in a deleted topic stayed pending for ever, and raised its site's checkpoint age. The real translator confirms only topics of
  the catalog, while the scripted one confirmed all. Three reproductions showed it; the scripted translator now behaves alike.

A trial with the production ID still moves production, because its records equal those of a move whose source returns with later commits.
`position_overtaken` names the group, and `groups.owners` or `rehearse` prevent it.

The only evidence is that production goes on. If it still advances behind the trial after `groups.max-overlap`, it now supersedes the trial as it overrides a rewind, also in its idle
partitions. That adds no timer. A run that started on a clamped offset is exempt, and a takeover in that time forgets the overlap.

[An earlier decision](position-trials.md) has since been built, at the cost that this paragraph describes. No earlier decision keeps P5. In a move during a cut, North's consumers run on, East's start, process records and stop, and North's commit again before they restart. The joins, commits and departures are those
of the trial, and P5 requires East's position at the restart; `PositionSimulation` checks that in `CONSUMPTION_DURING_CUT`. `groups.max-overlap` is the time for which the documents allow that history, so it is also the earliest decision.

## Late imports

An import that was over 6 s old counted as an outage. Seeds now need imports that stand still: no checkpoint and no advance of their
completeness for 6 s. Connections alone do not tell, because workers stay connected while their brokers are down.

## Queries of many groups

A dry run over 200,000 idle groups of 10 partitions, with two workers per site. Each figure is one run on seven cores that other work kept
over 90% busy, so the times only show a direction. The target of 30 s is **not shown to be met**; that of 3 s for the checkpoint age held.

| Build | Duration | Highest checkpoint age of other groups |
|---|---|---|
| dfe5671d: every page is described twice | 75 s; 55 s in a run on less busy cores | 1.4 s, but 15.8 s in a first query of 10,000 groups |
| c74a3097: each page once, in slices of 100 groups | 43 s | 1.9 s; 2.1 s in the first query |
| 582b9736: the source lists offsets without a second description | 44 s | 1.0 s; 1.2 s |

The last change lowered the source's workers from 0.36 to 0.26 cores, and gained no time. The 34 pages are still sequential, and no worker uses
more than a third of a core, so the next step is two or three pages in flight. That needs a check that a busy worker still answers within the
4 s after which its site counts as unreachable. Only the first page now waits for a dark site; each of them had, for 4 s.

With four pages in flight, `8815bbae` took **36.6 s, with checkpoints up to 2.9 s old**, in one run with all ten JVMs and the command on three cores that were 94% busy. The first query, of 10,000 groups, took 12.4 s, with 3.1 s.
A second run, under a profiler, refused `group-.*` as an invalid pattern: to count its pages, the first request matched all 100,000 names of a worker in one task, which exceeded the matcher's 2 s. That count now comes from a sample of
4,000 names. The change's gain in time is not measured.

The reproduction's probes read commit metadata, so it needs `groups.copy-metadata: ['.*']`. Without that it reports an age that only rises.

## Open

- A source of 023d4171 sends no transaction times, so its jobs are not recognized.
- An empty topic that brokers create as `north.scans` at North is still mirrored as `north.north.scans`. The verdict ignores it.
