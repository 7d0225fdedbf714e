# The record path at its limits on one machine

## Method

Each run used the testbed's three sites with one replica, on four vCPUs that brokers, workers, shaper and load shared, on a busy machine. Each figure is from one run, and says little about speed.
Values were random bytes with a sequence number per partition, and a stock consumer read every copy at the end. **In every run below, each copy had every record once and in order, and no worker exited.**
Checkpoint ages are those of stock consumers, one per partition of `__consumer_offsets`. Use of the budget is from the shaper's counters, in IP bytes.

## Backlogs

| Load | Fault | Result |
|---|---|---|
| 5 GB in one partition, 400 Mbit/s | Both of Harbor's workers killed in turn; then 180 instead of 90 ms | 120 s. Most seconds used 94 to 97%. Twice the backlog yielded to positions for 6 to 9 s. Checkpoints were at most 0.8 s old. |
| 10 million records of 8 bytes in one partition | | 15 s |
| 1.8 GB in 300 partitions, 100 Mbit/s | North goes dark in Harbor's backlog | Nothing for 6 s, then 97% from East |
| | And both of East's workers are killed | Nothing until they had started, then 97% |
| | And both of Harbor's workers are killed | Nothing until they had started, **49% for 18 s**, then 97% |
| | And Harbor's workers are restarted in turn | At least 90% |
| 1.3 GB in 200 partitions, 40 Mbit/s, two brokers and workers per site | A source broker is stopped for 0.8 s of each second | 89 to 96%; checkpoints 1.1 s |
| | A source worker likewise | 50 to 62% for 5 s, until it had left its group; then 96% |
| | A source worker is stopped for 2.5 s of each 3.5 s | 0 to 62% for 7 s; checkpoints 3.1 s |
| | A target broker is stopped for 2 s of each 2.5 s | 90 to 96% |
| | A target worker is stopped for 0.8 s of each second | 80 to 91% for 6 s |

Each slowdown's effect ended with it.

**Half of the budget while a site is dark.** An earlier test saw 25 to 45% while one site was dark and another's workers restarted. That is the [bridge](budget-leases.md#leaders-without-a-coordinator), and it stays.
A leader that has been a member for less than 20 s cannot tell killed predecessors from ones that are cut off together with the dark site, and those may continue their leases at half their rates for that long.
Granting more would break P6 in that twin. It costs 10 s of the budget, and only if the new leader has itself just started.

**A fill that seems to stand still.** Earlier tests saw partitions get nothing from a peer for 43 s, or stay unfilled for 72 s. Here Harbor was stopped, North wrote to 96 partitions and went dark, and East's workers restarted while Harbor filled its copies.
The topics were plain, transactional, compacted, backdated and new. All copies equaled East's after 40 s: 7 s to start, 18 s at half of the budget, and the rest at 95%.
Yet each topic had a partition that got nothing for 27 to 38 s. A turn is one fetch of up to 1 MB, which was nearly a partition's whole backlog, so the last partition starts when the others have ended.
That explains such waits without a stall. The two earlier histories were not replayed.

**Two targets that wait for each other,** as [empty copies did](bugs/first-records-wait-for-peer.md), were not found at other gaps. After recreations, recreations during a cut, and deletions during a cut,
the next record of all 480 partitions arrived within 2 s, and no site reported `peer_unanswered`.

## Many topics and partitions

Each site had one worker. A broker could open 20,000 files, so the runs with 30,000 partitions had two brokers per site and `replication.factor: 1`. A first one without that setting ended when the brokers ran out of descriptors.

| Load | Step | Before | After |
|---|---|---|---|
| 8,000 topics, one target | Creation until all are current | 136 s | 85 s |
| | Oldest checkpoint meanwhile | **15 s** | 5.2 s, with [one comparison of the catalog](bugs/new-topics-delay-checkpoints.md) |
| 12,000 partitions, two targets | Idle | **A request per partition to the peer every 10 to 20 s** | [At most once a minute](bugs/lag-causes-peer-requests.md), in a simulation |
| 30,000 partitions, two targets | Creation until all are current | 312 s | 397 s |
| | Oldest checkpoint meanwhile | **14 s** | 9.2 s |
| | Two records in every partition: time after the last write, and most blocked partitions | **65 s, 28,952** | 22 s, 2,051, with [the queue kept](bugs/late-confirmation-rejects-queue.md) |
| | Highest lag after a pause of 2 s at the origin | **39 s** | **43 s** |
| | From the end of a cut until the lag is below 5 s | 12 s | 14 s |
| | From a worker's restart until it is current | 62 s | 44 s |

The later builds also have other changes, such as paced creation of copies and a limit on the batches in flight, so no row shows one change by itself. The cores were saturated throughout the runs with 30,000 partitions,
and an idle worker took 0.5 to 0.6 of them, mostly for the sink's maintenance and the origin's heartbeats, which visit every partition two and five times per second.

## Load that lateness causes

| Reaction | Finding |
|---|---|
| Asking peers after a lag, and rejecting a queue after a late confirmation | Both fed themselves, and are fixed. |
| Claims after a marker is 2 s late | On brokers that were creating 30,000 partitions at once, a worker took about 70 transactions for incomplete. The timeout doubles, which bounds the claims. With one replica and paced creation there was none, and 200 sampled copies had one marker each. |
| **Subscribing again after a supposed outage of the origin's brokers. Open.** | One failed request and a second without a response count as an outage, after which a restore is possible. A paused or saturated worker meets both conditions by itself, and closes all of its connections. With 60,000 subscriptions, that made a pause of 2 s a lag of 40 s. It ended without an operator. |

The last one was seen in a profile of one run, and no fix was tried. A response to a later request on a connection that predates the silence would prove that its broker has not restarted.
Responses that were buffered during a pause prove nothing, and a mistake there hides a restore.

## Not pushed

Three replicas, more than one origin with 30,000 partitions, more than 12,000 topics, and a backlog above 5 GB.
