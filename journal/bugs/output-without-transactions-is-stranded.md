# A job without transactions continued after inputs whose output was stranded

Fixed for declared jobs. **Found by** a model's review of the manual's limits.

**Symptom.** A job writes its output, and then commits its input without a transaction. Its checkpoint overtakes the output, and its site goes dark. The gate answers 200, and those inputs have no output at any survivor.

**Cause.** Only a transactional commit marked a group as a job with output.

**Fix.** `groups.subscriptions[].writes-output` marks the others. They get `output stranded` and `failover --consistent` like transactional ones.

**What remains.** An undeclared job leaves the same commits as a consumer without output, and Kafka links no producer to a group. Treating every group, or every declared one, as a job was rejected:
some lag is always left when a site goes dark, so the gate would refuse every consumer that was running.

**Cost.** About 400 bytes per position of such a group. Workers of release 0.3.0 refuse the setting.

**Test.** `PipelineMoveTest.declaredJobWithoutTransactionsIsRewoundToo`. `undeclaredJobWithoutTransactionsPassesNoInputWhoseOutputIsStranded` is expected to fail.
