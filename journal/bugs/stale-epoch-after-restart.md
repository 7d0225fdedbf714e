# A stale leader epoch held a position back after a worker's restart

**Found by** `PositionSimulationTest`.

**Symptom.** A client kept committing its first leader epoch, as Sarama does. After a leader change and a later restart of the worker, the other sites fell back to the end of that epoch:
record 21 instead of 74. That lasted five minutes, or for good if the group stopped.

**Cause.** The evidence that the epoch had ended without a truncation was only in the worker's memory.

**Fix.** The verdict is stored with the group's checkpoint, in a new field that released workers ignore. A worker that was down or paused during the leader change asks two peers for their samples.

**Wrong guess.** One request was not enough in a simulated history: the peer had not seen the new epoch yet. It is now repeated after 6 s.

**Rejected.** Deriving it from the previous checkpoint's position: in a copy that lost its tail, that also translates into the later epoch.

**Tests.** `StaleEpochRestartTest`, `StaleLeaderEpochTest`.

**Cost.** Four small requests per worker and rebalance.

**Open.** If all workers of the site were down during the leader change, no commit gets a verdict for five minutes. Without a sample, such a commit looks exactly like one in a lost tail, and
trusting it would skip records.
`OpenTranslationBugTest.staleEpochIsExactAtAWorkerThatStartedAfterTheElection` is expected to fail.

## Why no fix is possible

Two histories leave the same log, commit and samples if producers set old timestamps. In one, epoch 0 ends cleanly at offset 100, and a Sarama client reads to 150. In the other, epoch 0 reaches 150
after the last sample, a Java client reads that far, and an unclean election replaces the offsets from 100 on. Both commit 150 in epoch 0. The first needs position 150, which makes the second skip 50 records.

## A commit that precedes the worker's metadata

**Symptom.** A commit that an origin's worker converted in the 5 s before it saw the election stayed at the epoch's end until the next commit, and for good if the group stopped.

**Failed attempt.** 45270bc7 judged such commits again if the later epoch was seen within 10 s of the last sample, and the expected failure passed.
A review then showed a skip of up to two records after a prompt unclean election whose replacement had old timestamps, so it was undone.

**Wrong guess.** That no replica can leave the in-sync set and be elected within 10 s. On an idle partition, it can have left long before the sample.

**Tests.** `StaleEpochRestartTest.commitThatPrecedesTheWorkersMetadataUpdateIsExact` is expected to fail. `commitInATailThatIsLostInAnOutageKeepsItsEpoch` has the history that the attempt broke.

## Proof from the next epoch

The argument above holds for an election that may have been unclean. Most cannot have been. With `unclean.leader.election.enable=false`, a log loses committed records only by a manual election or by the crash of all
in-sync replicas. The partition has no leader before either, and that period has an epoch of its own. If the very next epoch had a leader, the election was therefore clean, and no sample is needed.
The log shows that if the epoch is the current one or has records. Kafka forgets an empty epoch, so a sample of it stands in.

With several replicas, that proof replaces the samples: an unproven commit stays in its epoch, which closes the skip of [a tail between two samples](unseen-lost-tail.md#a-tail-between-two-samples) there. `ReplicatedElectionTest` has both.
With one replica every election follows a period without a leader, so nothing is proven. The samples decided there at first; dropping them stops Sarama's positions for five minutes after each restart of such a broker.

A commit in the cached epoch was taken as consistent for up to 5 s after an election. The new epoch's [history ID](../history-ids.md) now makes the worker refresh its metadata first. Looking up the epoch's end for every commit would close the
remaining interval, and was rejected on paper: it would suspend 50,000 conversions per second. The position shard can close it by converting a commit again when its partition is invalidated.

The setting is read when the commit is judged. An operator who disables it directly after an automatic unclean election defeats the proof.

On three real sites with one broker each, `023d4171` translated 12 of 12 such commits exactly after a `SIGKILL` of the broker, 3 s after the topics were copied. An independent test had reported one failure in six runs.

That failure appears if the only broker restarts before a worker has first sampled the new topic. With the fixes above and a `SIGTERM`, two of two commits stayed at 100 when the restart directly followed the topic's first records, and two of two
were exact when it followed their copy. `a6ff76c` has the same rule, so this is probably no regression; it was not run. It stays open: with one replica and no sample, nothing distinguishes that commit from one in a lost tail.
With three brokers, the commit was exact although no worker ran during the election.
