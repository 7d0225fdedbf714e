# An adopted partition without a later record never asked its peer

**Found by** an independent test of the runbooks.

**Symptom.** With the origin dark or lost, the copy never got the 20 records that the other survivor held, and `/ready` was 200. It also passed lost tails and recreations without a question.

**Cause.** Such a copy has no record that a peer could compare, so no request was created. After a restart it also waited for the origin, to repeat the comparison of the adopted records.

**Fix.** The end of the adopted records is sent as a start position. That is valid only if it belongs to the origin's present topic, which the comparison shows.
The copy stores the origin's history ID with its first subscription, which follows the comparison, so a later owner has that evidence and does not compare again.
An unconfirmed copy waits with `longer_copy_at_peer`. Once the origin is lost, it takes all records that the peer has copied, which can repeat adopted ones.

A peer also left out a lost tail that began exactly at a start position. It now serves that.

**Cost.** `migration.recopy` no longer affects a partition whose adoption is confirmed.

**Test.** `AdoptedSurvivorTest`
