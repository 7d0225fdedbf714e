# An adoption skipped the first records of a recreated origin

Partly fixed. **Found by** reading the documents.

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

**Older or equal timestamps.** If that record is not newer, `AdoptedRecordSearch` looks for it among all adopted ones, backwards, so a kill of MirrorMaker 2 does not matter.
If none has its key, value and timestamp, the origin was recreated. Timestamps do not count under `LogAppendTime`, and in a compacted remote topic a tombstone or a key with a newer record proves nothing. At first any record with that key counted, and an independent test lost 203 of 300 records.
The two tests with such timestamps failed before. Cost: one local read of the whole partition if the record is absent. A topic is copied again by mistake, with `origin_recreated`, if a transform
changed its records, or if retention deleted that record but not those that a killed MirrorMaker 2 wrote after it.

**What remains.** A remote topic that retention has emptied has no evidence at all, and copying from the start would repeat the records of every origin that retains longer.
`copiesARecreatedOriginFromItsStartIfRetentionHasEmptiedTheRemoteTopic` is expected to fail. So is `copiesTheEarlierRecordsOfAnOriginThatWasReloadedWithTheAdoptedOnes`, from the same
independent test: both logs then equal those of one origin whose MirrorMaker 2 started at `latest` and was killed.
