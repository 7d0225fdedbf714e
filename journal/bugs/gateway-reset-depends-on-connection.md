# A deleted position blocks KafkaJS, and makes franz-go and Sarama skip

Fixed within one gateway, and for KafkaJS across gateways. **Found by** an independent test of the gateway (KafkaJS), and by a review of the clients' source (the others).

**Symptom.** A KafkaJS group whose position was deleted received nothing from any partition, also after a restart.

**Cause.** `latest` was replaced by the log start only on the connection that had got `OFFSET_OUT_OF_RANGE`. Three clients reset otherwise.

| Client | Its reset | Fix |
|---|---|---|
| KafkaJS | It commits -1. The workers record the log end for that, and OffsetFetch waited for ever for the two to agree. | If the position is deleted, the log start is stored instead, without a leader epoch. Any other -1 is answered with the workers' offset, once a listing of all offsets shows that it is no deletion. |
| franz-go | It asks on another connection. | One other connection of the client ID gets the log start while the fetch is out of range. More would let a stuck consumer mislead all clients with a default ID. |
| Sarama | It compares its offset with the bounds, and never fetches there. | A classic member's OffsetFetch notes a deleted start, and one connection of its client ID gets the log start when it repeats its lookup of both bounds. |

Sarama 1.22.1 received 0 of 50 retained records before the fix, and all after it, in one run each. franz-go was not run; the tests send its requests. Both still skip if the two requests reach different gateways, as does any client whose gateway or site changes between them.
Storing each such reset at all sites, as `PendingResets` does, was not built: a consumer that exits on the error would change `latest` for its client ID for a day.

**Test.** `DeletedPositionTest`, and the two `reset` cases of `OffsetFetchHandlerTest`.

**Cost.** One batched lookup of the log start per OffsetFetch of a classic member. KafkaJS's `resetOffsets` to the log end needs a second call if the group's position is deleted.

**A regression of the fix,** found by an independent model's test: after `committed()`, a running member got the log start as the end.
A member that has already started on its connection and fetches in range is now left alone (`DeletedPositionTest.runningMemberThatLooksAtItsDeletedCommitGetsTheLogEnd`).
That at first included an earlier generation. A further independent test showed that a Sarama member which kept its partition in a rebalance then skipped all 50 retained records.
JoinGroup now ends each start (`memberThatKeepsItsPartitionInARebalanceGetsTheLogStart` failed before).

**A third regression,** found by an independent model's test: the first lookup of `latest` took the log start, and any fetch removed the note. Of two groups with Sarama's default client ID, the current one repeated the log and the lagging one skipped it.
Sarama looks up the end and the start, and repeats that only to reset. Only that repetition now takes the note, and only a fetch at the noted position removes it (`memberOfAnotherGroupLeavesTheLogStartToTheOneThatResets`).
`endOffsets` after `committed()` is therefore right for a cooperative member too.

A model's review found that this made a member skip whose connection ended between its check and its reset. A connection that ends after such a lookup now passes the log start to the next one of its client ID (`memberWhoseConnectionEndsBeforeItsResetGetsTheLogStart`).
It still skips if the gateway has not noticed the end by then, because its lookup equals the first one of another group. `memberThatResetsInTheFirstLookupOfAConnectionGetsTheLogStart` is expected to fail.
