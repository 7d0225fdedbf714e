# The first commit of an `assign()` consumer rewinds all sites

Open. **Found by** the independent check of histories.

**Symptom.** The consumer starts at East on 100. A translation of 1,000 lands before its first commit, which is 110. All sites return to 110, and `failover` reports `rewound`.

**Cause.** Brokers record neither `OffsetFetch` nor a fetch's group, so the consumer is invisible until it commits. A commit below the stored offset is a rewind.

**No fix is safe.** A consumer that starts after the translation, seeks to 100 and commits 110 leaves the same records at the same times, with the same leader epoch. It has asked for a replay, and
taking its commit for an advance skips 890 records at its next restart. Two tests run that one history: `OpenPositionBugsTest.firstCommitOfAnAssignConsumerThatStartedBeforeATranslationIsNoRewind` is expected to fail, and
`CommitClassificationTest.seekDirectlyAfterATranslationIsARewind` keeps the replay.

**Attempt.** A commit with a leader epoch counted as an advance if no member subscribed, a translation had raised the offset within the last 7 s, and the commit was at or above the replaced offset.
The first test then passed and the second failed, with 1,000 at all sites. It was undone, because it trades repeats for a skip.

The reverse also occurs, in seed 88336 of the position simulation at 59b552db: a rewind is translated between the start and the first commit, and is lost. That is
[a known ambiguous history](ambiguous-histories.md).
