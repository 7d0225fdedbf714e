# A move before the first translation skips records

**Found by** `chaos`: a group whose site went dark just after its first commit skipped 804 records. b0d7294 then delayed all faults until every group had its positions, which hid the case.

**Cause.** The group joins and commits while its site is cut off, or within about 1.5 s of the site's failure. The target has neither a checkpoint nor a seed, so `auto.offset.reset=latest` applies.

**No fix is possible with asynchronous mirroring.** The target receives the same messages as in a history in which the group never existed, and there a new group with `latest` must start at the end. Delaying the first commit until another site has it would block a consumer on a link. Declaring groups in advance would avoid it for those groups; that is a feature and was not attempted.

**Test.** `OutageFailoverIT.moveBeforeTheFirstTranslationSkipsNoRecord` is expected to fail. Only `dark-site` still waits for the first positions. `firstCommitWithoutRunningWorkersIsTranslatedAfterTheirStart` covers a worker fault before them.
