# A new owner did not audit a copy that had started unanswered

**Found by** the survivor simulation, once it cut off the holder of a former topic.

**Symptom.** A new copy lacked its topic's former records, without an incident.

**Cause.** It had started while its peer was unreachable, and its owner changed before the peer returned. A new owner audited only a copy with a second segment or leader epoch.

**Fix.** Every owner audits once. That costs one request per partition and takeover, which partitions beyond leader epoch 0 already had.

**Test.** `PassedGapTest.newOwnerAuditsACopyThatHasStartedUnanswered`
