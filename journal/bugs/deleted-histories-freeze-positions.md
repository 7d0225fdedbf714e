# Deleting the stored histories froze a site's positions

**Found by** an independent model's test of the operator's tasks.

**Symptom.** After `__sitemirror.histories` was deleted under running workers, East translated no further commit or rewind until they were restarted. A group skipped the 800 records of its replay.

**Cause.** A position whose history ID is unknown keeps its offset. A connection sends each chain only once, and the workers forgot the chains with the topic.

**Fix.** Each worker keeps the chains that checkpoints have brought, and stores them again whenever the histories are reloaded. That is what a new connection would send.

Storing the worker's own former histories again was rejected: after a restore from a backup that lacks the topic, reissued leader epochs would inherit the IDs of lost ones.

**Cost.** Usually one chain of up to 16 entries in memory per partition with a position.

**Test.** `StartGateTest.positionsAreTranslatedAfterTheStoredHistoriesAreDeleted`.
