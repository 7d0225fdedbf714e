# A group that rejoins repeats the stranded records

Fixed for clients without commit metadata. **Found by** an operator's drill, and by an independent model's history check.

**Symptom.** A group had processed records that the new site lacked. Its commit succeeded, but OffsetFetch returned the copy's end, so it repeated 93 and 81 records when they arrived.

**Cause.** A position beyond a copy is stored as the copy's end, and nothing kept the rest.

**Fix.** Such a commit gets the position as its metadata (`ClampedCommit`), if the client has none. It is atomic with the offset, every gateway reads it, and any later commit or reset replaces it.
It applies only at its site and offset, and not after another site's rewind. Like a checkpoint, it passes no lost tail.
A Java member repeated all 50 stranded records before the fix, and none after it, in one run each.

| Rejected | Reason |
|---|---|
| The gateway's memory | A rewind through another gateway would be undone. |
| Tell the workers | A virtual offset cannot be decoded beyond the copy's last leader epoch, and the two writes are not atomic. |
| Append it to the client's metadata | That can exceed `offset.metadata.max.bytes`, and direct consumers parse their metadata. |

A position in a leader epoch that the copy has not reached is still deferred. A group that stops can get the other site's last checkpoint instead. Both only repeat.

**Still open,** found by an independent model's test: only the gateway that has seen a member lets it commit before it rejoins. Behind two gateways, 6 of 12 Java groups repeated the stranded records. Sarama sends no such commit at all.
The member's ID could name its former site, but not when its session ended. Without that, a member that was paused through a reset would undo the reset, which skips. No fix was built.

**Test.** The `BeyondTheCopy` cases of `PositionEquivalenceTest`. `HandoverTest.memberCommitsThroughAnotherGatewayBeforeItRejoins` is expected to fail.

**Cost.** A new format. While a position is beyond the copy, tools at the brokers see that metadata, and so do clients of a gateway of the previous release.
