# A consumer never reaches `endOffsets()` of an empty partition

Fixed, except after a `seek` in a recreated topic. **Found by** a review of the code, and by an independent test of the gateway.

**Symptom.** A loop until `position >= endOffsets` never ended. In an origin without records, `earliest` was 0 and `latest` was 2^48.

**Cause.** Only `earliest` had the special case for offset 0, and no fetch advances a position in an empty log.

**Fix.** Both bounds of an empty origin, a group's start and a commit there are one position. It is 0 in the first incarnation, and the lowest number of a later one.
For a consumer that has run through the recreation, the bounds are its own position, because nothing advances that.

**A regression of the first fix,** found by an independent model's test: both bounds were always 0, so a `latest` consumer that started in a recreated, empty partition received the former topic's records after a switch.
Advancing it by an empty batch was rejected, because by its source kafka-python 2.0.2 throws on one.
The second fix gave the next record's number, with its leader epoch, and a further test found that consumers then skipped the topic's successor, which reuses the incarnation of a topic without records (`positionOfAnEmptyRecreatedOriginHasNoLeaderEpoch`).

**Still open,** as in release 0.3.0: a consumer seeks to 0 or into the former topic, and asks for the end before its first fetch. It reaches that end only with the partition's first record. The first fix had closed this, at the price of the regression above.
An empty batch for Java alone would close both, and was not built. `consumerThatSeeksToZeroReachesTheEndOfAnEmptyRecreatedOrigin` is expected to fail.

**Test.** `PositionEquivalenceTest.boundsAndCommitOfAnEmptyOriginAreEqual`, `boundsAndStartOfAnEmptyRecreatedOriginFollowTheFormerTopic` and `consumerThatRunsThroughARecreationIsAtTheEndOfTheEmptyOrigin`.

**Cost.** A bound at offset 0 of an origin needs a lookup of its end, and a worker if it is empty and has had records.
