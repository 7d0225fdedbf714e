# `failover` ignored a raised seed in a topic that the group would read

Partly open. **Found by** the position simulation, seeds 5909 and 7915, after [unread topics](bug-unread-topic-blocks-failover.md) were left out of the verdict.

**Symptom.** Exit code 0, although retention at the target had deleted 25 records of a new topic that the group's pattern matches.

**Fix.** A raised seed counts if a broker-side pattern of the group matches its topic. The first attempt tested for the state `raised`, which a seed never has.

**Open.** A client-side pattern is unknown. Counting its raised seeds would fail every move of a group of `orders` once retention has deleted a record of `orders-dlt`.
The case ends when the consumer subscribes to the new topic at its source.

**Test.** `FailoverEvidenceTest.raisedSeedOfAnUnreadTopicIsASkipIfTheBrokerSidePatternMatches`; `raisedSeedOfAClientSidePatternIsASkip` is expected to fail.
