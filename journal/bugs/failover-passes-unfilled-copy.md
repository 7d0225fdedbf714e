# `failover` promised no repeats while a peer was still filling a lost site's copy

**Found by** an independent model's test of the operator's tools on real brokers, in 2 of 2 runs.

**Symptom.** A replacement site had 605 of a lost origin's 5,000 records. For a group that had read them all, the gate answered 200 and `failover` exited with 0; the group then repeated 4,395 records. Another group got 409 `would skip`, although waiting helped.

**Cause.** The assessment took a copy for final once its origin no longer exported it. That predates the filling of such copies from peers.

**Fix.** Each site reports the ends of those copies that it holds records of and serves to the target. While one is further than the target's, or the target has yet to create a lost origin's copy, the state is `copy behind`.
A clamped offset in such a copy also counts as pending while its next translation is due.

| Option | Result |
|---|---|
| Wait while the target's status has `longer_copy_at_peer` | Rejected on paper. The status and the offset maps have different delays, and the problem names no partition. |
| Compare the ends, without a way out | Rejected. A peer can hold records that it does not serve, and a last tombstone can be compacted away. `accept=would_skip` therefore ends the wait, with the state `inexact` or `would skip`. |

**Cost.** A source makes up to three more lookups for each position in such a copy, and its summary has a new optional field. A worker of 0.3.0 omits it, so the target does not wait for that site's records.
A group of a deleted topic now waits for a shorter copy instead of being refused at once.

**Tests.** In `FailoverEvidenceTest`, `waitsWhileAPeerFillsTheCopyOfATopicThatItsOriginNoLongerServes` and `waitsForTheCreationOfALostOriginsCopy` failed before.
Three tests of shorter copies relied on simulated sites that never fill them. They keep their assertions, and now pause the topic.

## The wait did not end after an aborted transaction

**Found by** an independent model's test of that fix on real brokers. A partition ended in an aborted transaction that only one survivor had passed. Both copies had the same records, but the gate answered 503 without end.

**Cause.** A copy's end also advances over markers and aborted records, and a peer sends nothing if it has no later record.

**Fix.** A site reports the position after its last record. **Test.** `DeletedTopicMoveTest` failed before.
