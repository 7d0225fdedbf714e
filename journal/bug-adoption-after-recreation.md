# An adoption skipped the first records of a recreated origin

Fixed for records that are newer than the adopted ones. **Found by** reading the documents.

**Symptom.** An origin is recreated after MirrorMaker 2's last progress. Copying resumed at the old topic's offset, and skipped the new topic's records below it.

**Cause.** That progress has no topic ID, and was taken for a position in the current topic.

**Fix.** The adoption stores each partition's largest timestamp. Before its first subscription, `AdoptionProbe` reads the origin's last record below the progress.
In the same topic, that is the last adopted one. If it is newer than all of them, it was never copied, so copying starts at the origin's start, with `origin_recreated`.

**Failed attempt.** The first version took any newer record below the progress as proof. An independent test then got 586 duplicates, because the remote topic's retention
had deleted one record with a later timestamp.

| Rejected by reasoning | Why |
|---|---|
| Compare the last adopted record with the origin's | After a kill of MirrorMaker 2, the last record is not the one at the progress. |
| Only the lookup by timestamp | It also matches markers and aborted records, and would copy a transactional topic twice. |

**Test.** `AdoptionAfterRecreationTest`, `BrokerTargetClusterIT`

**Cost.** One more link round trip and up to 100 records per adopted partition, at each takeover until its first record is copied.

**What remains.** A recreated topic whose records are no newer than the adopted ones, or a remote topic that retention has emptied. An empty one has no evidence at all.
`copiesARecreatedOriginWithOlderTimestampsFromItsStart` is expected to fail.
