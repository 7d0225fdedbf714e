# A replacement site lacks adopted records

**Found by** an independent test of the runbooks.

**Symptom.** After a migration from MirrorMaker 2 and the loss of an origin, a new site got only the 20 records that followed the 100 adopted ones. No site had a problem, and `check` exited with 0.

**Cause.** A peer serves only records with an origin header, and did not say that it held others.

**Fix of the false success.** A peer's last event names the origin position at which its retained adopted records end. A copy that lacks the record before it reports `longer_copy_at_peer` while the origin is dark,
and the incident `records_only_at_peer` once the origin cannot send it. That costs an adopted copy one offset lookup per request, and one optional field on the wire.

**Still open: the records are not copied.** These designs were examined, and none was built:

| Option | Verdict |
|---|---|
| Number the records backwards from the end of the adoption | After a duplicate of MirrorMaker 2 the numbers are too low, and a group that moves there skips records. |
| Serve them as a former topic with an invented ID | No other site knows that ID, so positions among them would need new rules in both directions, and the new site would offer the records back. |
| Append them without headers, and store an adoption at the new site | Exact, because all readers of an adoption then apply. It needs a stream in copy offsets, a takeover that accepts a sink's batch without headers, and a catalog entry written for a sink. This is the next step. |

**Tests.** `AdoptedSurvivorTest.replacementSiteReportsTheAdoptedRecordsThatItLacks`. `replacementSiteGetsTheAdoptedRecords` is expected to fail.
