# A topic that was included again after two hours looked restored

Fixed. **Found by** an independent test that advanced a worker's clock.

**Symptom.** After two hours in `topics.exclude`, a topic was included again. Groups at offset 900 were lowered to the log start at the other site, and `failover` said `diverged`.

**Cause.** The hourly cleanup of `HistoryStore` took a topic that is not exported for a deleted one. Its records then got a new history ID, as after a restore.

**Fix.** A history stays while the catalog has its topic in any role. **Cost.** The histories of excluded topics remain stored.

**Test.** `ExcludedTopicHistoryTest`.
