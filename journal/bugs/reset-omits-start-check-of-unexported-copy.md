# A reset does not check the start of a copy without an origin

Fixed. **Found by** an independent test of operator tools.

**Symptom.** `reset-offsets` to a time before a copy's first record exited with 0 if the topic was excluded or its site removed, although another site held earlier records.

**Cause.** The start check passed over a copy whose origin it could not ask. Copies were recognized by the names of the configured sites alone.

**Fix.** Both checks refuse such a copy, and the catalog also identifies copies.

**Test.** `ResetOffsetsIT.refusesBothEndsOfACopyThatNoLongerFollowsItsOrigin`. The removed site has no test.

**Cost.** Such a reset needs `--allow-incomplete`. The first version [always read the catalog](reset-of-origin-topic-needs-catalog.md).
