# An offset was trusted after the log beneath it had been truncated

**Found by** an independent model's tests with power losses and unclean elections, on real brokers.

**Symptom.** Groups skipped records that every site held, and the gate answered 200.

| Case | Skipped |
|---|---|
| The origin loses a tail. A failback keeps its commit in that tail, because 40 is above the other site's 15. | 25 |
| The origin loses a tail within 10 s of a commit. The successor converts it again in the replacement, and all sites advance. | 30 |
| A copy is refilled with fewer markers beneath the group's commit. | 2 |
| The same beneath a translation that the successor has only replayed. | 2 |

**Cause.** An offset without a leader epoch names a record only in the log of its time. Translations never have an epoch. The planner kept a site's commit and a former owner's
translation without a lookup, and a conversion gave an offset the epoch that the log had there at the time of the conversion.

**Fix.** One check, in `OffsetValidator` and `CommitEpochCheck.validateOffset`, precedes each of those uses. A truncated offset is replaced by the translation of the checkpoints.

| Offset | Is truncated if |
|---|---|
| A converted commit | Its checkpoint now translates to a lower offset, and the offset converts to a position that the checkpoint has not reached |
| Any other without an epoch | An election below it may be unclean and later than the commit, and the log ends below it or has a later entry there. In a copy, the marker before a refill is one: ListOffsets finds control records. |
| A commit at the origin, after such an election | Also if the checkpoint that it continues is in a lost tail. The conversion waits for the first import, which returns unstored checkpoints. |

A truncated start or rewind that has no checkpoint counts up to the truncation. The first attempt exempted those, and a real power loss after a group's first commit in a copy still skipped.

| Rejected | Reason |
|---|---|
| Commit translations with a leader epoch | Clients would return it, and the rules that tell resets from commits rely on its absence. It protects no stored translation. |
| Discard every unstored offset after an election that is not provably clean | A restarted worker can prove none in a partition with one replica, so each restart would repeat records. |
| Store each conversion before its export | It adds a write to every checkpoint's age, and a power loss can remove that write too. |

**Cost.** No format changes. After a takeover or an election, each idle commit needs a lookup, during which the gate answers 503. After an election that may be unclean, a new worker
holds a replayed commit without an epoch until its first import, for at most 6 s. If a producer's clock is ahead, that worker can discard such a commit, which repeats the records since the last checkpoint.

**Open.** A commit at the origin still passes a replacement whose timestamps precede it, if it has no epoch, and neither it nor an earlier commit in the tail is stored or returned by a reachable site.
The log and the commit then equal those of a clean restart. A consumer that runs through the truncation, or starts before a worker has replaced the offset, passes the records itself, as on one cluster.

**Tests.** `TruncatedOffsetTest`, whose test of an isolated origin is expected to fail.
