# An adoption skipped the first records of a recreated origin

**Found by** reading the documents.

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

**An emptied remote topic.** "It has no evidence at all" was a wrong guess. MirrorMaker 2 stored its progress after the records below it were produced, so the time of that progress, plus an hour,
replaces the largest timestamp (`MirrorMakerAdopterTest.timeOfTheProgressBoundsTheTimestampsOfAnEmptiedTopic`). If the last record has a timestamp further in the future, the origin's retained records are copied again.
The first margin was 5 s, and an independent test got duplicates from a producer whose clock was 15 s ahead. The hour is the clock skew that adoption already allows.

**A reloaded origin.** After a clean stop, the record at the progress is the last adopted one. If others follow it and `start` is `earliest`, the key and value at offset 0 of both logs must be equal too, or the origin's must be among the adopted ones
(`copiesAReloadedOriginFromItsStartIfItsFirstRecordWasNotAdopted`). The topic of a killed MirrorMaker 2 that had started at `latest` is thus copied again unless `start` says so.
Its logs equal those of the reloaded origin, so that trades a silent loss for reported duplicates (`continuesAfterAKilledMirrorMakerThatStartedLate` is expected to fail).
That needs an origin that still has its offset 0 (`continuesAfterAKillIfTheOriginsFirstRecordsHaveExpired`).
The time of the progress separates the two if MirrorMaker 2 was current: it lies between the timestamps of the last record below the progress and the next one, plus 1 s, and later records were adopted.
A reload shifts that pair away from it. Such a topic now continues (`continuesAfterAKillIfTheProgressWasStoredBetweenItsTwoRecords`, which failed before). Cost: a reload after a kill goes unnoticed if it shifts the same records by less than 1 s.
A first version also compared the timestamps, and failed `continuesIfTheCopyHasDeletedARecordWithALaterTimestamp`.

**Emptied topics cannot be decided.** The progress 200 was stored at time T, and the remote topic is empty. In one history the origin's offset 199 was copied before T. In the other the origin was recreated after T.
A producer may give that record any timestamp in either, so all logs can be equal, and the first needs offset 200 but the second offset 0. Workers choose by that timestamp, and are wrong if it is old in the second history or over an hour ahead in the first.

**What remains.** Kafka stores no creation time of a topic, and the progress has no topic ID, so workers rely on the records. A new origin with old timestamps and an emptied remote topic
equal an old origin that retains longer than its remote topic. A reloaded origin whose records below the progress end like the adopted ones equals an origin that MirrorMaker 2 copied from a later offset.
In each pair, resuming skips records in the first history, and starting again duplicates them in the second. MirrorMaker 2's own offset syncs might separate the second pair; reading them was not attempted.
`copiesARecreatedOriginFromItsStartIfRetentionHasEmptiedTheRemoteTopic` and `copiesTheEarlierRecordsOfAnOriginThatWasReloadedWithTheAdoptedOnes` are expected to fail.

**The operator decides.** Each rule above chose one side of a pair that the logs cannot separate, and was wrong for the other: three known issues, two of them silent losses.
The rules on the time of the progress are deleted, with the stored field. Workers now resume only if the adopted records include the origin's last record below the progress,
and nothing suggests that earlier ones are missing. They copy again only if the adopted records provably lack it. Everything else waits for `migration.resume` or `migration.recopy`.

| Option | Verdict |
|---|---|
| Always require the origin's first record among the adopted ones | Both topics delete by segments, so about half of the partitions of an ordinary migration would wait (an estimate). It is required only after a kill. |
| Copy again whenever the evidence is missing | It breaks exactly-once for the common history, in which nothing was recreated. |
| A command that stores the choice in the catalog | More code than two lists in the file that the operator is editing anyway. |

The probe runs again at each takeover until the partition has a copied record. It therefore waits only while `adopt-topics` is set; otherwise an idle partition could stop weeks after the migration.
One history remains that no evidence of this kind shows: an origin that is reloaded so that an equal record, with an equal timestamp, has the same offset just below the progress, while other offsets differ.

**An origin that has deleted records.** The first record was required only at offset 0, which exempted every topic with retention; an independent test lost 50 of 90 records that way.
The estimate above overlooked that an absence is harmless if the remote topic's retention explains it. The partition now waits if the remote topic has deleted nothing, or holds both older and newer records.
A lookup by timestamp keeps the ordinary search short.

Two samples cannot show a difference between them. At first only [`verify`](../verify.md) did, after copying had resumed behind the hole. `PrefixComparison` now compares every record before the first append.
It uses the record stream, so it stops at 100,000 offsets; a larger partition first waited for the operator. `DigestPrefixAuditor` now runs the comparison of `verify` for it, which sends 33 bytes per record.
The stream stays for small partitions, because an origin of 023d4171 has no such digests. Both sites read the whole partition before it continues, so `migration.resume` can end the audit; its speed on terabytes is unmeasured.
A topic whose remote topic has merely expired or compacted first still waits for the operator.
