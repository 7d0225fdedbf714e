# Topic discovery

## Problem

Kafka does not notify clients of new topics. A new topic or partition must be copied within 5 s, with up to 90,000
partitions and 50 workers per site, and every worker needs the result.

## How to list

One broker with 900 topics and 9,000 partitions, on a shared and heavily loaded 32-core machine. Eight alternating
rounds of 40 listings:

| Option | Mean time per listing, range over the rounds |
|---|---|
| `Admin.listTopics`, then `describeTopics` | 48–75 ms |
| One Metadata request for all topics (chosen) | 14–28 ms |

`listTopics` sends that same Metadata request and discards the partitions. The cost grows with the partition count, so
the interval grows from 1 s at 30,000 partitions to 3 s at 90,000. That size was not measured.

## Who lists

| Option | Assessment |
|---|---|
| Every worker | 50 times the broker cost, and workers can disagree about a topic's role. Not built. |
| The leader, which pushes to its peers | Needs another protocol, and durable state besides. Not built. |
| The leader, which writes changes to a compacted topic (chosen) | Followers hold one idle fetch. The same log gives [loop prevention](loop-prevention.md) its order. |

Idle thread CPU at 9,000 partitions, over 20 s: the leader's listing and config checks use 1.8% of a core, following
the catalog 0.2% in each worker, and membership 0.3%.

From `createTopics` or `createPartitions` at North to the first record read at Harbor (two runs of eight each):
0.58–1.71 s for a topic and 0.53–1.62 s for a partition.

## Failure: a timeout cannot confirm a deletion

A listing comes from one broker and can be stale, so a topic counted as deleted only if it was still missing 0.9 s later.
The guess was that a broker's metadata never lags longer. Creating 3,000 partitions at each of three one-broker sites
disproved it: each leader declared all 600 of its new copies deleted, failed to create them again, and then adopted them
one by one. No record was at risk, but it raised 1,800 false problems.

A missing copy is now checked with a `validateOnly` creation, which the controller answers. The same run then had no false
deletion. Its duration did not improve (49 s before and 63 s after, at load averages of 68 and 93); it ends when the
brokers list all topics. Origin topics keep the delay, because workers may not create them; a false deletion there only
suspends copying until the topic is listed again.

A listing also silently omits a topic whose Describe permission was revoked. DescribeConfigs tells the two cases apart.

## Configs

Copied configs are an allowlist. With a denylist, one config that only the origin's Kafka version knows makes every
creation fail. `max.message.bytes` only rises: a backlog can hold records that the origin accepted under an earlier limit,
and an operator's correction for a blocked partition must not be reverted.
