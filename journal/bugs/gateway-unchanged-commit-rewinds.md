# An unchanged commit through a gateway rewinds all sites

Fixed, except for one history that only repeats. **Found by** an independent model's history check, in two forms.

**Symptom.** After a switch, `position_rewound` appeared although nobody had sought. An `assign()` consumer repeated a backlog of 2,226 records, and an idle member 500 records of a copy that had been empty.

**Cause.** Several offsets stand for one position if only markers separate them, and the gateway compared them as numbers.
A checkpoint passes the origin's marker after its commit, so the same commit looked lower. In an empty copy, the translation follows the fence marker, and the gateway stored 0.

**Fix.** `OffsetLookup.containsRecords` decides whether two offsets differ. A first commit is a rewind only if a record is between it and the start, and any other commit keeps the stored offset if no record is below that.

A lagging copy cannot show what is between a commit and its checkpoint. The gateway therefore remembers each `assign()` group's highest accepted position, and a repetition of that is no rewind.
If the gateway has restarted too, or the consumer has changed gateways, the commit still counts as a rewind.

| Rejected | Reason |
|---|---|
| Tolerate a difference of 1 | A rewind by one record looks the same, and aborted records make the difference larger. |
| Defer the commit until the copy has arrived | It acknowledges a tool's rewind, and drops it. |
| Put the position in the metadata of every commit | Metadata is not copied, and the link would carry it for all groups. |

**Test.** `PositionEquivalenceTest`.

**Cost.** One read of the log per rewind, and per partition with markers before an idle commit. Up to 500,000 remembered positions.
