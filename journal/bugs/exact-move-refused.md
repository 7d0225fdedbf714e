# `failover` exits with 1 for a move that skips and repeats nothing

**Found by** the [position simulation](../position-simulation.md). Each error is a refusal, never a false success. KafkaJS's reset has [its own entry](member-reset.md).

## A move to a transactional origin after a rewind

**Symptom.** `rewound`, by a few markers.

**Cause.** The origin counted all offsets between the replayed position and the former one.

**Fix.** The source reports the ranges in which its copy has no record, and the verdict omits those. The wrong guess was that the origin's log would have to be read.

**Test.** `FailoverEvidenceTest.markersAfterAReplayAreNoRepeatsAtTheOrigin`

**Cost.** One lookup per rewound position at the source, which must be upgraded.

## A pattern consumer stops before it has seen another origin's topic

Unavoidable. It gets `would skip`, because its [records at the brokers](plain-subscription-passes-failover.md) equal those of a consumer with a fixed list, which would miss the copy.
Disregarding origins that are younger than the group's last run was rejected on paper: it turns this refusal into a false success for that consumer.

`FailoverEvidenceTest.consumerThatStoppedBeforeItSawAnotherOriginWouldSkipNothing` is expected to fail.
