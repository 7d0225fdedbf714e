# A topic that the workers may not describe was not reported

**Cause.** A metadata response omits the topic, exactly as if it did not exist. `check` and `verify` exited with 0, and the targets counted as complete.

**Wrong guess.** "Kafka allows no fix." `DescribeLogDirs` lists every log with Describe on the cluster alone, which the workers already need.

**Fix.** The leader of a site with an authorizer lists the logs every 30 s. A name that the listing lacks counts as hidden if describing it is refused; that separates it from a topic
that was created in between. It is reported as `topic_hidden`, and sent to the targets as an unexported topic, so their lag rises. Hiding a topic no longer excludes it: `topics.exclude` does.

**Test.** `TopicReconciliationIT.reportsATopicThatTheWorkersMayNotDescribe`, formerly an expected failure.

**What remains.** A new hidden topic is unreported for up to 30 s.
