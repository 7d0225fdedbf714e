# A discarded trial stayed in the partitions that production had not committed

**Found by** an independent test of direct clients on real brokers, in 2 of 2 runs. Its review of the code predicted the idle partitions.

**Symptom.** A trial read a new topic before production's pattern had discovered it. The trial was discarded, but production then missed all 50 records of that topic.

**Cause.** The override covered only partitions that production subscribed to or had just committed, and in which it had an own commit. Elsewhere the trial's translation stayed.

**Fix.** The override covers every partition in which the trial's site has a current commit. Where production's offset is intact, it wins. Where a translation has replaced it since the trial began, the furthest checkpoint of another site wins, or else the log start.
While members may still discover a new topic, for 315 s, it keeps its seed instead of taking a later run's position.
That run must read one of the members' topics, or another origin of one. Without this condition, a group that reads different topics at two sites got no position in a new topic for 315 s, which `GroupMovesIT` showed.

**Cost.** Where production has only had the trial site's earlier checkpoint, which the trial has replaced, it repeats from its own last commit or the log start.
An aborted move is such a trial.

**What remains.** A trial is recognized only in a partition in which production advances behind it. If production is caught up, and restarts before it has discovered a new topic, it takes the trial's position there.
So it does in an idle partition whose trial checkpoint arrives after the override. No fix was tried for either. In `TrialRunTest`, `caughtUpProductionThatRestartsBeforeItDiscoversATopicFindsItsLogStart` and `checkpointThatArrivesAfterTheOverrideIsDiscarded` are expected to fail.

**Tests.** `TrialRunTest`, and the episode `TRIAL` of `GroupDecisionSimulationTest`. `caughtUpProductionThatRestartsBeforeItDiscoversATopicFindsItsLogStart` is expected to fail.

## A trial that commits only in the new topic

**Found by** an independent test of the condition above, in 10 of 10 runs: production skipped what the trial had read.

**Cause.** The condition needed a commit of the trial in one of production's topics, and a trial commits nothing where production is caught up.

**Fix.** Two further kinds of evidence keep the seed.

| Evidence | Covers |
|---|---|
| Members have subscribed to a topic in which another site has committed. The group's facts carry that as the trait `SHARES_TOPICS`, one new optional field. | A trial with production's subscription |
| The new topic's name differs from one of the members' only by its origin and trailing digits, which is how seeds guess a pattern too | A trial of only `orders-2` beside `orders-1` |

Exporting each site's subscription was rejected by reasoning: it multiplies the largest part of the facts by the number of sites, for one bit of information.

**Cost.** The trait stays. A group that has moved once, and later reads different topics at two sites, keeps the seed of a new topic for 315 s where it has members that do not read it. A worker of 0.3.0 neither sets nor uses the trait.

**What remains.** A trial that subscribes only to a new topic with an unrelated name has the history of `GroupMovesIT.activeGroupKeepsItsPositionAndReceivesThoseOfOtherTopics`, which requires the position. A trial that joins before any checkpoint of production has arrived sets no trait.

**Tests.** `TrialRunTest.productionThatDiscoversTheOnlyTopicOfATrialFindsItsLogStart` and `productionFindsTheLogStartOfANumberedSiblingThatATrialReadsAlone` failed before. `productionFindsTheLogStartOfTheOnlyTopicToWhichATrialSubscribes` is expected to fail.
