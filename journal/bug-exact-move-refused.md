# `failover` exits with 1 for a move that skips and repeats nothing

Open. **Found by** the [position simulation](position-simulation.md). Each error is a refusal, never a false success.

| Case | Why it is open |
|---|---|
| A pattern consumer stops before it has seen another origin's topic: `would skip` | Its subscription equals that of a consumer with a fixed list, which would miss the copy; see the [converse](bug-plain-subscription-passes-failover.md). |
| The group's last member was KafkaJS's offset reset, which joins with one plain topic: `would skip` | That member is indistinguishable from an application that has dropped its pattern. Running the application once at the source ends it. |
| A move to a transactional origin after a rewind: `rewound`, by a few markers | Not attempted. The verdict would have to read the origin's log between the two checkpoints. |

**Test.** `FailoverEvidenceTest.consumerThatStoppedBeforeItSawAnotherOriginWouldSkipNothing` is expected to fail. The other cases have none.
