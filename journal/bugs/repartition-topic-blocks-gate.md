# The start gate refused a Streams application that had followed the manual

**Found by** an independent model's test of stock clients.

**Symptom.** An application with `groupBy().count()` was reset at the target, and asked with `accept=stateful_streams`. The gate refused it as `partly mirrored`, and advised mirroring a topic that the manual excludes.

**Cause.** The source counted the group's offsets in its own repartition topic as those of an input.

**Fix.** A group's own internal topics are no inputs while it is reported as `stateful streams`, which covers them. A group that is declared stateless is still refused for them.

**Cost.** None.

**Test.** `DeclaredSubscriptionTest.excludedRepartitionTopicIsPartOfTheApplicationsState`.
