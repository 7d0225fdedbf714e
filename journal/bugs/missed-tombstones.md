# A tombstone that expired before it was copied left its key in the copy

First reported, and later repaired. **Found by** reading the documents.

**Symptom.** After a lag above `delete.retention.ms`, a deleted key stayed in the copy without an incident.

**Cause.** Kafka's cleaner ignores readers, and the gap that it leaves looks like that of a superseded value.

**Detection.** The cleaner keeps a tombstone for `delete.retention.ms` after it has removed the key's values. `MissedTombstoneDetector` therefore suspects a gap
unless one of three times is more recent than that: the copy's creation, the time at which this owner last had everything, or the timestamp of the record before the gap.
The last one needs no stored state, so it survives a takeover.

| Rejected by reasoning | Why |
|---|---|
| The stored lag of the shard | One paused topic would raise the incident for all compacted topics of its worker. |
| Only the record's timestamp | Every takeover during the first copy of an old topic would raise it. So the catalog stores the creation time. |

**Repair.** At such a gap the partition pauses. `KeyScan` reads the origin's keys and then the copy, and `PendingTombstones` adds a tombstone for each key that only the copy has.
Each removed tombstone has left a free origin offset, so the inferred ones take those. Headers still increase, and takeovers, offset maps and translations need no special case.

| Rejected by reasoning | Why |
|---|---|
| Tombstones from `verify`, or from another producer | They race with a new value of the key, and are not a default. |
| Blocking the partition | Most old gaps hold only superseded values. |
| Raising the origin's `delete.retention.ms` | Workers do not alter origins, and the cleaner stamps a tombstone's deadline once. |
| Key digests instead of the records | Less traffic, but a second protocol in the sink for a rare event. |

Three details are needed:

- The origin's remaining tombstones can expire during the catch-up, so the scan remembers them with their offsets.
- A free offset can hold a marker, which the origin would take for another history. An inferred tombstone is therefore never sent as the last record to validate.
- A free offset can lie beyond the end of the previous record's leader epoch, so a tombstone takes the epoch of the entry after the gap.

Wrong guess: duplicates after a takeover in the first test run came from the test's in-memory offset syncs, which resumed at a stale position. The test now uses the production ones.

**Test.** `MissedTombstoneTest`

**Cost and limits.** A scan transfers the whole partition, and also runs for a gap of superseded values or markers, and after a takeover for backdated records.
The gap is missed if the lag is below 10 s. [docs/retention.md](../../docs/topics.md#retention) lists the keys that stay.

**Keys that the first repair left.**

| Case | Change |
|---|---|
| The value was adopted, or precedes a lost tail | `CopyLayout`, which the trimmer already had, says whether it belongs to the origin's current history |
| The origin has stopped compacting | The catalog stores when. A gap after an earlier record is still suspected. |
| The key hashes exceed the budget | The scan is repeated for up to 16 shares of the keys. Blocking instead would stop a large transactional changelog at each takeover with backdated records. |
| The tombstones exceed the budget, or 16 shares do | The partition is blocked before the gap. More heap repairs it completely, and passing the gap would use up the free offsets. |
| A second old gap follows a scan closely | It was passed. Now it is scanned too, unless `delete.retention.ms` is shorter than two scans. |

**What is left.**

| Case | Why |
|---|---|
| The key's last value is in a lost tail or a former topic, or was adopted and is below the origin's log start | Undecidable. In one history the origin later wrote and deleted the key, and its cleaner removed both; in the other, it wrote and superseded another key at those offsets. All logs are equal. The first needs a tombstone, and in the second that would destroy the only record. No refusal precedes the harm: the origin removes the tombstone while the target is cut off, and a pause leaves the same value in the copy. With a third site that has both the tail and the tombstone, its copy could decide the key; that is not built. |
| `delete.retention.ms` is below 10 s, or shorter than two scans | Kafka gives no reader a valid snapshot if its read outlasts that time. Scanning at every gap would be right, but a transactional topic has gaps all the time, and would never catch up again. This is a trade-off, not a proof, and `check` fails below 10 s. A fix needs two parts, neither of which is built: the sender flags the gaps that no marker or aborted batch explains, and the scan reads the tombstones before the keys. |
| A peer missed the tombstone without having had the value, and then fills a target that has the value | Closed while the origin may return: such a target waits for it at every offset that the peer skips. Once the origin is declared lost, the gap is passed with the incident. |
