# Partitions that only a former topic had never reached a lagging site

Fixed. **Found by** an independent test of records, and by its random topic histories.

**Symptom.** While Harbor was cut off, a topic gained a partition with five records, and was recreated with one partition. Harbor's copy kept one partition, and no problem named the five records.

**Cause.** A peer listed its copy with the origin's current partition count, and its list was ignored while the origin was reachable.

**Fix.** A peer adds `FormerTopics` to each listed copy, and every leader extends its own copy to that count, whatever the origin's state. The partitions of a topic that the peer has seen deleted count too, because the origin's last list may predate them.

| What the peer lists | Verdict |
|---|---|
| The copy's partition count, in the existing field | A topic that a client auto-created with more partitions would extend every other site's copy for good. An earlier release would take the count for the origin's. |
| The highest count that the origin ever had | Needs a new stored field, which existing copies lack |
| **The last partition whose offset map has a record, in an annotation** | Earlier releases drop an unknown annotation. |

**Cost.** One annotation on the wire, and none in the catalog. A refilled copy regains former partitions even if their records have expired since. A peer lists no copy that it withholds.

**Tests.** `CopyProtectionIT`, `RelayedTopicsTest`, `CopyTrimmerIT.offersPeersThePartitionsAndLimitsOfAFormerTopicButNotAnOperators`.
