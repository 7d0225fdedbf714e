# A commit at the log start made all sites skip deleted records

**Found by** an independent model's history check. The case of a running consumer was a known issue.

**Symptom.** A job stops at offset 101, North deletes 100 further records, and the job restarts at the log start and commits it, in a transaction or through a gateway.
East and Harbor, which hold those records, passed them, and `failover` exited with 0. So did a running consumer that committed within 5 s of a deletion of records younger than 65 s.

**Cause.** Three guesses stood for "the consumer has read the deleted records": a leader epoch or a transaction in a commit of exactly the log start, a log start that equals one of the commits,
and a consumer that lags by less than 65 s. A consumer that is reset to the log start fits each of them.

**Fix.** The guesses are deleted, with the samples of the log end that the last one needed. Every advance waits for a lookup of the log start that begins after the commit was read.
If that start is above the previous verified commit and not above this one, the checkpoint gets a gap.

| Option | Result |
|---|---|
| Keep the exemption if the deletion is first seen after a commit at exactly the log start | Rejected. An operator who purges a stalled consumer's backlog deletes up to the log end, and the consumer's next commit is that offset. |
| Let the gateway omit its leader epoch | Rejected. Transactions and other clients leave the same record. |
| Add the gap after the next periodic sample | Rejected. The other sites pass the records for 5 s, and for good if the site fails then. |

**Cost.**

- One `ListOffsets` entry per partition with a changed commit and tick, in one request per broker, and one more tick of checkpoint age. The commit stays on the fast path, and its lookup causes no plan.
- CPU time in 30 s, with 8,000 current groups that commit 10 of 3,000 partitions every 5 s, which is one site's third of 50,000 positions/s. The site had one broker and one worker, and exported nothing.
  The two builds ran side by side on a busy machine, three times. The position thread took 3.5, 3.5 and 3.2 s before, and 9.5, 8.9 and 8.4 s after: 0.18 cores more, or 11 µs per position.
  The broker took 17.8, 15.6 and 19.1 s before, and 19.6, 17.5 and 20.6 s after. Lagging groups had these lookups before; one run of them took 8.1 and 7.6 s.
  A profile puts about a quarter of the thread's time into two conversions in `AdvanceRunner.convertAdvance` whose results are discarded while the lookup is pending. They were [removed later](../position-advance-cost.md).
- An application that deletes the records below its commit before that lookup, within about 0.2 s or while no worker runs its shard, leaves the same log as an overtaken one.
  The other sites now stay before those records, and a move is `diverged`. Kafka Streams does that only in repartition topics, which the manual excludes from mirroring.

**No timeout.** The first fix used the last known log start after 0.4 s. An independent model's review showed that a failure of the partition's leader then still skipped (`RaisedStartTest.overtakenMemberHasItsGapWhileTheLogStartIsUnknown`).
A commit now waits for the lookup, so it is exported only after that partition's failover, as P5 permits.

**Tests.** `RaisedStartTest.restartThatCommitsTheLogStartWithALeaderEpochHasItsGap` and `deletionOfYoungRecordsDirectlyBeforeACommitIsAGap`.
Two tests required the skip for a deletion that ends at a commit, and now require the gap. The two tests of an application that purges after each commit now wait in between, and their former cases are [expected to fail](read-records-become-gap.md).
