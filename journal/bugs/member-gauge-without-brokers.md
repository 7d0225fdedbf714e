# The alert for a site without workers missed the loss of all brokers

**Found by** the independent test of commands.

**Symptom.** With all brokers dead, `sitemirror_worker_member` stayed 1, so `SiteMirrorSiteHasNoWorker` could not fire.

**Cause.** The gauge read the last known assignment, which a worker keeps while its coordinator is unavailable.

**Fix.** It is 0 during `worker_group_unavailable`. `/health` is unchanged, because restarting the worker would not help.

**Test.** `HttpEndpointsIT.workerWithoutItsCoordinatorIsHealthyButNoMember`.

**Cost.** None.
