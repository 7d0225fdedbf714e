# The recreation of a topic that is not mirrored caused a lasting conflict

**Found by** an independent test of Kafka Streams on real brokers, in 3 of 3 runs.

**Symptom.** After the documented failback of an application with a repartition topic, one site reported `position_conflict` with itself. Its start gate and `/ready` answered 503 until an operator stepped in.

**Cause.** The reset tool deletes the topic, and the first commit in the new one is a start with a new lineage. In a mirrored topic, its conversion shows that it follows a recreation. Here it is never converted.

**Fix.** The starts of a single site are no conflict in a partition that is not mirrored. That also covers the state which earlier releases have stored. A conflict of one site never extends to the group's other partitions.

**Cost.** None. The position keeps the checkpoint of the deleted topic, which reaches no other site.

**Test.** `UnmirroredTopicTest.recreationOfTheTopicIsNoConflict` failed before.
