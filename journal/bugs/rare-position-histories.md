# Two rare histories give a wrong position

One is open. **Found by** [100,000 seeds of the position simulation](../position-simulation.md) at fbf51744. No fix of the first was kept, and `OpenTakeoverBugsTest` has it.

| History | Cause | Fix considered |
|---|---|---|
| A copy is deleted and recreated while a group's first translation is in flight (seeds 13410, 16530). The offset is past the log end for up to 0.7 s. | A commit names no topic ID, and a group without an offset gets no tombstone that would abort the transaction | Confirming the topic inside every such transaction would delay all first commits. The new copy stays empty for 5 s, in which both reset policies choose its start. |

## Fixed: a gap from an outdated checkpoint

Retention passed a site's stored checkpoint, the shard was taken over, and the group started there and rewound (seed 55249). The successor derived a gap from the stored checkpoint, and the other sites fell back to it.
The first import now removes from that gap what its site has read since, in the same lineage. Lifting gaps at the targets instead would skip records after two rewinds.
`CopyGapMoveTest.retentionPastAStoredCheckpointCausesNoGapAfterATakeover` failed before.

The other sites still fell back until that import, and a change of timing made seed 202 of the default simulation fail so. A commit that would get a new gap now waits for the import, or 6 s for a silent site.
Until that import, the other sites are still lowered; `OpenTakeoverBugsTest` has that. Withholding the export was not tried.

## Two attempts that were not kept

| Bug | Attempt | Result |
|---|---|---|
| The recreated copy | A transaction with a first offset confirms its topic after the append, and aborts if the ID has changed | The expected failure passed, and no other scripted test failed. But each such transaction stays open for a metadata update, which is paced at 0.2 to 1 s. That delays every first position, whose absence makes `latest` skip, and blocks the other groups in it. Of 3,000 seeds, 3 failed instead of 1, which is no significant difference. It was not measured on real brokers. |
| The gap before the first import | A target lifts a rewind's gap if a commit from before that site's rewind has read it | The expected failure passed. A group that rewound to 10, was raised to 20 and rewound again then skipped 10 records at a site that held them. The gap would have to be marked as provisional. |
