# `failover` was `ready` from a frozen checkpoint

**Found by** the independent test of commands.

**Symptom.** After a group's only topic was excluded, `failover` exited with 0 while the group ran at its source. It repeated 800 records and missed 300.

**Cause.** A source does not describe a group that it does not export, and every condition over the empty list of remote summaries held.

**Fix.** The target names the sites whose commits are current. If one of them answers without the group, the state is `partly mirrored`. That covers `flows`, `topics.exclude` and a
group filter that differs between sites. A source also keeps describing a group that has checkpoints in a topic that it has since deleted or excluded, so that such a group is
`active at source` while it runs. It reveals nothing to a site that `flows` excludes.

An independent test of this fix found a remaining case: the last mirrored commit was the target's own, so no source was named. A target now also reports `partly mirrored`
if its configuration mirrors none of the group's topics to it.

**Tests.** `groupWhoseLastMirroredCommitIsTheTargetsOwnIsNotReady`, `FailoverEvidenceTest.groupThatItsSourceNoLongerExportsIsNotReady` and `groupOfAnExcludedTopicIsActiveAtItsSource`.

**Cost.** None.
