# A commit in a copy without the former topic moved other sites to their log start

**Found by** an independent test of the core.

**Symptom.** A topic was recreated, and one site deleted its copy in between. A group that had read the former topic went on in that site's new copy. At a site with both incarnations, it then repeated all of them.

**Cause.** A commit in a copy had only the gaps of that copy, and a topic without a gap counts as unread.

**Fix.** `GapInheritance.addUncopiedTopics` takes the group's position in each incarnation that the copy lacks from its previous checkpoints, as a commit at the origin does.

**Test.** `OriginCommitGapTest.copyWithoutTheFormerTopicKeepsWhatTheGroupHasReadOfIt`.

**Cost.** Each conversion in a copy lists the position's checkpoints; not measured.
