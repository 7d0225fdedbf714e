# A topic's recreation during a cut dropped its last positions

**Found by** an independent test of the core.

**Symptom.** A group was reset or advanced at a cut-off origin, which then recreated the topic. The other sites kept the earlier offsets: 14 records skipped, or repeated.

**Cause.** A retired checkpoint was [flagged as that of a deleted topic](deleted-topic-last-position.md) only while no topic had its name. Without the flag, it looked like a group's deletion, which changes no offset.

**Fix.** The topic ID decides.

**Test.** `GroupDeletionTest.lastPositionInARecreatedTopicReachesASiteThatWasCutOff`; its three cases failed before.

**Cost.** None known.
