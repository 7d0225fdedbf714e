# A replacement site lacks adopted records

**Found by** an independent test of the runbooks.

**Symptom.** After a migration from MirrorMaker 2 and the loss of an origin, a new site got only the 20 records that followed the 100 adopted ones. No site had a problem, and `check` exited with 0.

**Cause.** A peer serves only records with an origin header, and did not say that it held others.

**Fix of the false success.** A peer's last event names the origin position at which its retained adopted records end. A copy that lacks the record before it reports `longer_copy_at_peer` while the origin is dark,
and the incident `records_only_at_peer` once the origin cannot send it. That costs an adopted copy one offset lookup per request, and one optional field on the wire.

## Fix of the loss

A survivor marks its adopted copies of a lost origin in its topic list. The new site's leader then creates the topic, but keeps it reserved. It fetches the adopted records page by page over the new service `ADOPTED_RECORDS`,
appends them in transactions, and stores an adoption with the peer's origin end. To every other component the topic looks like one that MirrorMaker 2 has written with exactly-once support.

| Option | Verdict |
|---|---|
| Number the records backwards from the end of the adoption | Not built. After a duplicate of MirrorMaker 2 the numbers are too low, and a group that moves there skips records. |
| Serve them as a former topic with an invented ID | Not built. No other site knows that ID, so positions among them would need new rules in both directions, and the new site would offer the records back. |
| Let the sink append them without headers | Not built. The takeover, a peer's scan and the gateway all reject a sink's batch without headers, also in release 0.3.0. |
| **Let the leader append them before the copy is writable** | No reader changes, and neither does the sink. |

| Event | Result |
|---|---|
| The leader changes | The topic has one transactional ID, and each transaction commits the peer's next offset for the group `__sitemirror.adoption`. The successor fences, and continues there. An aborted page is a duplicate for `read_uncommitted` consumers. |
| A former leader finishes late | The last commit stores the local end, so it finds the same prefix. |
| The peer is unreachable, or has replaced its copy | The copy waits with `adoption_deferred`. Deleting it starts again. |
| An application or an operator has created the topic | It gets records only if it is reserved, and is [empty](deleted-transfer-auto-creates-copy.md) or has the workers' configs and a commit in each partition that is not empty. |
| One peer has the topic without an adoption | No transfer starts, because that peer serves the records with their headers. |
| The peers run release 0.3.0 | They mark nothing, and the records are reported as before. They ignore the mark of a newer peer. |

**Cost.** A copy gets its later records only after the adopted ones. The leader transfers four topics at once, in pages of 3 MiB with one connection each, inside the link's budget. In one run with all sites on three cores, 45 MB of one topic took 12 s after a kill of the leader. A long link was not measured.

**What remains.** A copy that is writable before its origin is declared lost, or whose running origin has deleted the records, still only reports them. Of several peers, [one serves a partition](transfer-omits-older-adopted-records.md).

**Tests.** `PeerAdoptionIT` and `RelayedTopicsTest.peerMarksAnAdoptedCopyOnceItsOriginIsLost`. `AdoptedSurvivorTest.replacementSiteReportsTheAdoptedRecordsThatItLacks` covers the report, and `replacementSiteGetsTheAdoptedRecords`, which is expected to fail, the remaining case.
