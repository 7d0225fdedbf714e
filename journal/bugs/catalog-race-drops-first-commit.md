# A first commit in a recreated topic reached no other site

Fixed. **Found by** one failure of `GroupMovesIT.distinguishesTheIncarnationsOfARecreatedTopic`, in which a new group got no offset at Harbor.

**Symptom.** A group committed in a recreated topic before the catalog showed it, and left. It had no checkpoint until its next commit.

**Cause.** The translator and the shards subscribed to the catalog separately, so a tick could run between their updates. The translator then confirmed the new topic, and
the shard recorded the former ID for the commit. After its own update, the shard discarded the commit as one of the former topic.

**Fix.** The translator uses only the catalog that it has applied, and updates the shards in the same task. Shards that are ahead of it only wait.

**Test.** `CatalogPublicationTest` delays the publishing thread between the two subscribers, and failed with 100 and 200 ms. It shows that this race has the symptom;
nothing recorded proves that it caused that one run. The same test later failed for [another race](early-checkpoint-holds-new-group.md).

**Wrong guess.** A first version of the test passed without the fix. Its group still counted as running, so the shard adopted the discarded offset again.

**Cost.** The shards' scope is computed twice per catalog.
