# Journal

Each file records one design decision: the problem, every option with its numbers, and the wrong guesses. [bugs/](bugs) has one file per root cause, named after its symptom.

## Results and measurements

- [Targets and results](targets.md)
- [The final comparison with 023d4171, the baseline and MirrorMaker 2](final-comparison.md)
- [Where the main job's time goes](time-breakdown.md)
- [Slow machines and a site's return, on separate machines](slow-machines.md)
- [All dimensions at once](load-multiples.md)
- [Local writes with and without workers](local-writes.md)
- [A worker's heap, descriptors and positions at their limits](worker-limits.md)
- [The record path at its limits on one machine](record-path-limits.md)
- [The gateway's limits, and its fault scenarios](gateway-limits.md)
- [Measurements that the documents had up to 5029e5a0](earlier-measurements.md)
- [An operator's drill from the manual](operator-drill.md)
- [The baseline](baseline.md)
- [Performance up to the first release](first-release-performance.md)
- [Full-load figures up to 023d4171](second-release-performance.md)
- [Scaling on separate machines](scaling.md)

## Copying exactly once

- [Fencing](fencing.md)
- [The transactions of a takeover](takeover-transactions.md)
- [Takeover cost in a backlog](takeover-cost.md)
- [Copying while a fence transaction is incomplete](incomplete-transactions.md)
- [A worker's own late markers](slow-markers.md)
- [Expired transactional IDs, and other settings that a worker has not read](expired-transactional-ids.md)
- [Producer-state expiry](producer-state-expiry.md)
- [Foreign records and markers in a copy](foreign-records.md)
- [Forwarded origin headers in a header search](forwarded-headers.md)
- [Produce batching](produce-batching.md)
- [Verifying copies](verify.md)

## Lost records and survivors

- [History IDs](history-ids.md)
- [An origin that is restored from a snapshot](restored-origin.md)
- [Truncations that a site did not see](unseen-truncations.md)
- [Power loss of a whole site](power-loss.md)
- [Copying from a peer](peer-copies.md)
- [Lost tails that a copy has passed](passed-gap-audit.md)
- [Appending a passed lost tail late](late-copies.md)
- [Waiting at a gap for a peer that no site reaches](silent-peer-wait.md)
- [Crossing a link once](link-relay.md)
- [A loss stays until it is acknowledged](incidents.md)

## Topics, retention and access

- [Topic discovery](topic-discovery.md)
- [Loop prevention](loop-prevention.md)
- [Retention of copies](copy-retention.md)
- [A copy is no more readable than its origin](copy-access.md)
- [Migration from MirrorMaker 2](mm2-migration.md)

## Offset translation

- [Offset-sync encoding and bounds](offset-sync-encoding.md)
- [Offset syncs that nothing has to wait for](sharded-offset-syncs.md)
- [Exact translation where gaps are dense](dense-gaps.md)
- [Gaps across the histories of an origin](position-gaps.md)

## The rules for positions

- [The decision core of positions as one state machine](position-core.md)
- [The shard around the group state machine](position-shard.md)
- [Merging positions by progress](position-merge.md)
- [Ordering positions, and the conflict rule](position-conflicts.md)
- [Skipped records and lost rewinds](position-skips.md)
- [A trial under the production group's ID](position-trials.md)
- [Decisions that hold for a whole group](group-decisions.md)
- [Seeding only the groups that a new topic concerns](position-seeding.md)
- [One verdict for a group's move, and commands that state intent](position-verdict.md)
- [What exit 0 of `failover` means](failover-verdict.md)
- [Dropping records that were processed at another site](interceptor.md)

## Storing and committing positions

- [Reading commits: tailing against polling](position-tailing.md)
- [Committing translations: TxnOffsetCommit against plain commits](position-commits.md)
- [Where a position shard's durable state goes](position-state-store.md)
- [Translating while a transaction is incomplete](position-transactional-ids.md)
- [Replicated writes per position transaction](position-round-trips.md)
- [Keeping positions current through a broker's failure and a site's return](position-isolation.md)
- [Checkpoint age when brokers or workers are slow](position-overload.md)
- [Positions on one slow broker](position-slow-broker.md)
- [Opening slow position transactions in advance](position-standby-transactions.md)
- [Loading and importing all positions at once](position-load.md)
- [Several threads for the shards of one worker](position-parallel-shards.md)
- [The CPU time of an advance](position-advance-cost.md)
- [Keeping positions fresh at the full load](position-speed.md)
- [Checkpoint encoding](checkpoint-encoding.md)
- [Relaying checkpoints](checkpoint-relay.md)

## Backlogs and compression

- [Fetch strategy](fetch-strategy.md)
- [Flow control on the data lane](flow-control.md)
- [Records on a slow broker](slow-broker-records.md)
- [What a sender waits for](link-idle-time.md)
- [Filling the link from a saturated machine](sender-pipeline.md)
- [When a backlog yields, and what goes ahead of it](backlog-admission.md)
- [When yielding helps](backlog-contention.md)
- [Fetch order and depth in a backlog](backlog-order.md)
- [A recovery with one worker left](single-worker-recovery.md)
- [Decoding and building batches](batch-codec.md)
- [Frame format and compression](frame-format.md)
- [Splitting frames](frame-splitting.md)
- [Columns](columns.md)

## Links and budgets

- [Budget leases](budget-leases.md)
- [Where a recovery loses budget](budget-use.md)
- [Pacing and overhead accounting](pacing.md)
- [Senders that are interrupted](disturbed-senders.md)
- [What a drain costs](drain-cost.md)
- [Backing off when the path queues](delay-back-off.md)
- [Striping and reconnection](striping-and-reconnection.md)
- [TLS provider and handshake](tls-provider.md)

## Workers and brokers

- [Membership and eviction](membership-and-eviction.md)
- [Gradual handover to a new worker](gradual-handover.md)
- [Shards follow a worker's CPU](slow-workers.md)
- [Shards follow a worker's delay](worker-delay-probe.md)
- [Workers of one site with different files](worker-standby.md)
- [One metadata service](metadata-service.md)
- [Threads and broker access](threads-and-broker-access.md)
- [The cost of requests](request-cost.md)
- [How a worker's cost grows](cost-growth.md)
- [Renewed broker credentials and wrong protocols](broker-credentials.md)
- [Unexpected exceptions](fault-handler.md)
- [Garbage collection and heap size](garbage-collection.md)
- [JIT compilation](jit-compilation.md)

## Configuration and status

- [Reading the configuration file](configuration-reader.md)
- [What makes `check`, `/ready` and `/health` fail](check-verdicts.md)
- [Readiness of a returning site](readiness.md)
- [Backlog, lag and age in `status`](backlog-reports.md)
- [Audit, the views of status, and actions](operator-views.md)
- [A short manual](manual.md)

## The gateway

- [The Kafka-protocol gateway](gateway.md)
- [The gateway's partition indexes and offsets](gateway-numbering.md)
- [Releasing the gateway: routes, prepared topics, security and limits](gateway-release.md)
- [The automatic switch](gateway-automatic-switch.md)
- [Histories in which a gateway's consumer skipped](gateway-ambiguous-histories.md)
- [The cost of a fetch through the gateway](gateway-fetch-cost.md)

## The testbed and its checker

- [The history checker](history-checker.md)
- [Judging checkpoint age through broker failures](position-age-check.md)
- [Checking consumer moves and upgrades on real brokers](move-check.md)
- [Link shaper](link-shaper.md)
- [Entropy of the benchmark payload](payload-entropy.md)
- [The benchmark's own overhead](benchmark-overhead.md)
- [Testbed start-up](testbed-start-up.md)
- [The time of `mvn verify` on two cores](build-time.md)

## Tests and reviews

- [Fault tests on real processes](fault-tests.md)
- [`chaos` with old timestamps reports duplicates at the origins](chaos-with-old-timestamps.md)
- [A position simulation with real copies and a bound on repeats](position-simulation.md)
- [100,000 simulation seeds](long-simulation-run.md)
- [Fuzzing the handlers, not only the decoders](fuzzing.md)
- [Independent check of data safety](data-safety-check.md)
- [Independent check of the promises](independent-promise-check.md)
- [Independent check of positions, survivors and the gateway](independent-check-positions-and-survivors.md)
- [Independent check of P1 to P9 for release 0.3.0](final-independent-check.md)
- [Review of the modules and packages](structure-review.md)
- [Whether the tests can fail](test-audit.md)
- [Tests that changed after a failure](test-changes.md)
- [Review of test changes](test-change-review.md)
- [Review of test changes after 0.3.0](test-change-review-after-0.3.0.md)
- [Review of test changes in the speed work](test-change-review-speed.md)
