# A reused group ID kept old offsets

**Found by** the independent test of positions. An `assign()` group that was deleted and restarted skipped 500 of 500 records after a move.

**Cause.** Only a subscription seeded a retired position.

**Fix.** A first commit that finds no offset seeds all retired positions of its group. The first attempt required a retired checkpoint in the committed partition, and missed a group that starts in another one.

**Test.** `GroupLifecycleTest.reusedGroupIdKeepsNoOffsetOfTheDeletedGroup`

**Cost.** The log does not tell expiry from deletion, so a restart after a complete expiry also resets the other sites. A group deleted at one site and next started at another still finds its translations.

## A deletion at only the group's own site

That history [equals a cleanup after a move](ambiguous-histories.md), so the other sites must keep their offsets. `failover` called it `ready` for an `assign()` group,
and `no position` for a subscribed one although the offsets existed. Both are now `inexact`. `GroupDeletionTest.moveOfAGroupThatWasDeletedAtItsOwnSiteIsInexact` failed before.
