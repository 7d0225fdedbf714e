# A reset at another site ended the seeding of new topics

**Found by** the position simulation: seed 71809 at f6d348f1. `latest` would have skipped 18 records of a topic that the group's pattern matches.

**Cause.** The subscription was read only from the current commit, and a reset has none.

**Fix.** A superseded commit's subscription applies then.

**Test.** `SeedingTest.seedsANewTopicAfterAResetAtAnotherSite`; it failed before.

**Cost.** A group that changes to `assign()` gets a subscribed group's seeds until its former commits expire.
