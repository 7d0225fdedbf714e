# A new group of a recreated topic stayed at the start of the former one

Fixed, except after a takeover. **Found by** a failure of `GroupMovesIT.distinguishesTheIncarnationsOfARecreatedTopic`, with offset 0 at Harbor for two minutes.

**Symptom.** A group's first commit was in a recreated topic. A site with the former topic's records kept it before them, so a move was `diverged`, and repeated both topics.

**Cause.** The checkpoint arrived before the copy knew the new topic ID, and was translated to the log start. That offset then counted as
[the group's position in the former topic](early-commit-at-rebuilt-origin-skips.md).

**Fix.** If the group had no offset in the copy, that translation counts as not reached, like a seed. The result no longer depends on which of the two arrives first.

**Rejected.** Waiting for the topic ID leaves the group without an offset if its origin goes dark. Ignoring every offset at the log start would skip the former topic for a group that has yet to read it.

**Test.** `CatalogPublicationTest.newGroupPassesTheFormerTopicAlthoughItsCheckpointPrecedesTheTargetsCatalog` failed before with a delay of 3 s.

**Cost.** None. A takeover that replays this translation before the catalog arrives still counts it as reached.
`newGroupPassesTheFormerTopicAlthoughATakeoverPrecedesTheTargetsCatalog` is expected to fail, and no fix was tried.
