# Two rare histories give a wrong position

**Found by** [100,000 seeds of the position simulation](../position-simulation.md) at fbf51744. `TakeoverRaceTest` has the first.

| History | Cause | Fix considered |
|---|---|---|
| A copy is deleted and recreated while a group's first translation is in flight (seeds 13410, 16530). The offset is past the log end for up to 0.7 s. | A commit names no topic ID, and a group without an offset gets no tombstone that would abort the transaction | Confirming the topic inside every such transaction would delay all first commits. The new copy stays empty for 5 s, in which both reset policies choose its start. |

## Fixed: a gap from an outdated checkpoint

Retention passed a site's stored checkpoint, the shard was taken over, and the group started there and rewound (seed 55249). The successor derived a gap from the stored checkpoint, and the other sites fell back to it.
The first import now removes from that gap what its site has read since, in the same lineage. Lifting gaps at the targets instead would skip records after two rewinds.
`CopyGapMoveTest.retentionPastAStoredCheckpointCausesNoGapAfterATakeover` failed before.

The other sites still fell back until that import, and a change of timing made seed 202 of the default simulation fail so. A commit that would get a new gap now waits for the import, or 6 s for a silent site.
Until that import, the other sites are still lowered; `TakeoverRaceTest` has that. Withholding the export was not tried.

## Two attempts that were not kept

| Bug | Attempt | Result |
|---|---|---|
| The recreated copy | A transaction with a first offset confirms its topic after the append, and aborts if the ID has changed | The expected failure passed, and no other scripted test failed. But each such transaction stays open for a metadata update, which is paced at 0.2 to 1 s. That delays every first position, whose absence makes `latest` skip, and blocks the other groups in it. Of 3,000 seeds, 3 failed instead of 1, which is no significant difference. It was not measured on real brokers. |
| The gap before the first import | A target lifts a rewind's gap if a commit from before that site's rewind has read it | The expected failure passed. A group that rewound to 10, was raised to 20 and rewound again then skipped 10 records at a site that held them. The gap would have to be marked as provisional. |

## A transaction that outlasts its topic or its records

A transaction checked only the group's activity before its commit marker. It now also plans each position again whose partition was invalidated meanwhile, and aborts if the offset would be lower or the topic has changed.
That covers the recreated copy once the catalog shows it. Before that, the refill gate keeps the copy empty, so the offset past its end skips nothing.

It also covers an origin that loses its tail while the commits wait for their coordinator, which `OriginHistoryMoveTest.transactionThatWaitsForItsCoordinatorCommitsNoOffsetOfALostTail` reproduces: offset 40 instead of 20, for 0.4 s.
The first version of that test passed without the fix, because the usual transaction timeout of 1.5 s had aborted the transaction. A pending lookup aborts nothing, because one follows every election. A truncation that the
worker has yet to learn of is corrected afterwards, as is any offset that was committed just before it.
