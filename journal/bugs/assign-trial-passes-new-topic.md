# A trial that assigns production's topics makes production skip a new topic

**Found by** an independent test of [the rule for trials in new topics](trial-kept-in-other-partitions.md), on real processes with librdkafka.

**Symptom.** Production ran without a pause, and got none of the 50 records of a new topic that an `assign()` trial had read at another site.

**Cause.** Only members set the trait `SHARES_TOPICS`, and the trial committed nothing in the topics in which production was caught up. It passed for a group that reads different topics at two sites.

**Fix.** A consumer without a membership shows no subscription, so nothing proves that it reads other topics. In a group that has had members, a first commit in a partition at a site without members sets the trait too.

**Cost.** The trait stays, and an operator's reset at another site sets it as well. Such a group keeps the seed of a new topic for 315 s where it has members that do not read it, which can repeat records and skips none.

**Test.** `TrialRunTest.productionFindsTheLogStartOfANewTopicThatATrialAssigns`.
