# A group restarted at its restored site with "skips nothing", although that site had lost one of its topics

**Found by** an independent model's test of the operator's tools on real brokers, in 3 of 3 runs. Release 0.3.0 has it too.

**Symptom.** North was restored from a backup that is older than a topic, of which the group had read half. East's copy had the rest. `failover --to north` exited with 0, and the gate answered 200.

**Cause.** A site named the unread records of a topic that its origin no longer has only if the group had last run at that site, or at a removed one. This group had last run at the target.

**Fix.** The other sites also name such a topic if the group's last commit in it is the target's. The state is `would skip` if the target has only the returned checkpoint, and no trace of an offset there.

Refusing in every such case was rejected: after an operator has deleted a topic under a group that lags, each restart of that group would be refused. That site has seen the offset and its removal.

**Cost.** The refusal lasts until the group has read those records at another site, or the copies have lost them. It also follows a topic's deletion if the site later loses its stored state.
The summary has two new optional fields; with a worker of 0.3.0 at either site, the answer is as before.

**Tests.** `FailoverEvidenceTest.restoredSiteWouldSkipTheUnreadRecordsOfATopicThatItHasLost` failed before. `groupRestartsWhereItsUnfinishedTopicWasDeletedUnderIt` is its twin.
