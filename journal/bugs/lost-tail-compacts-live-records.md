# After a restore, a compacted copy removes values that its origin still serves

Open. **Found by** an independent test of records.

**Symptom.** A restore of North lost a tombstone and an update. The copies keep that tail, so their cleaners removed the two earlier values, which are North's current ones. `origin_diverged` is reported, and `verify` fails.

**Cause.** The lost tail follows those values in the copy, and nothing appends them again.

| Option, by reasoning only | Verdict |
|---|---|
| Pause the compaction of a copy with a lost tail | A table that is built from the copy is just as wrong, because the tail is still last. The cleaner has usually run before the restore, and the copy would grow without end. |
| Append the origin's current record for each key of the tail | The table then equals the origin's, but see below. Not built. |

**No result keeps all promises.** A key has the acknowledged values `v1`, which the origin serves again, and `v2`, which only the copies hold. A table that is built from a copy has the key's last record, and the cleaner keeps only that.
With each record once and in origin order (P2), that is `v2`. A copy that ends with `v1` repeats that record, and its cleaner then deletes the only remaining instance of `v2`, an acknowledged write (P8).
The copies keep `v2`, because `v1` is still at the origin. Which of the two is right is the application's decision, which it makes by writing the key again.

If that choice is ever reversed, the appended records need coordinates. These were examined in the code, and none was built:

| Coordinates | Obstacle |
|---|---|
| Their own, in a segment that starts earlier | Takeovers and peers drop them as held records, a peer can serve the segment's holes as compaction, and a gateway stops at decreasing offsets. |
| None | The takeover, a peer's scan and the gateway reject a sink's batch without origin headers, also in release 0.3.0. |
| The offsets after the lost tail | They need no stored state, and no reader changes. But each group that has read the whole tail then has unread records in it, and stays there at the other sites. An unreachable peer's longer tail has other records at the same coordinates, which a translation would pass. |

**`verify`** said that the origin had deleted the key, and advised stopping other writers. Compaction can remove every trace of the divergence from the copy's records, so it now names both causes, and first advises writing the keys again.

**Test.** `OpenRecordBugsTest.compactedCopyEndsWithTheValueThatItsOriginServesAfterALostTombstone` is expected to fail.
