# The start gate admitted a group before the relay of a dark site's checkpoint

**Found by** an independent model's test of failovers.

**Symptom.** Harbor was cut off, a group was reset at North, and North went dark. For 3 s after Harbor's link returned, its gate answered 200, although only East had the reset. The group skipped its replay of 900 records.

**Cause.** A site relays another's checkpoints only 3 s after the target has resumed polling, so that a returning site does not get everything twice. Its updates are complete before that, but only for its own commits.

**Fix.** A source reports for how long it has been relaying to the target. While any source does not answer, a group is `checkpoint pending` until the target has translated each other site's update from after that time.

Withholding the completeness of an update until the relay starts was rejected, because that adds 3 s to the checkpoint age of every takeover during an outage.

**Cost.** The gate waits about 4 s longer after a reconnection during an outage. One new field in a query's response; a source of release 0.3.0 omits it, and is not awaited.

**Test.** `CheckpointRelayTest.gateWaitsForTheRelayOfADarkSitesLastCheckpoint`.
