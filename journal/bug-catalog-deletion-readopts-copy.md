# A deleted catalog breaks an adopted copy

Open; no fix was attempted. **Found by** an independent test of the operator's tools. After the deletion of `__sitemirror.catalog`, `verify` named 500 present records as missing.
Without `adopt-topics`, copying stopped with `topic_name_collision`.

**Cause, from reading.** Only the catalog stores the adopted prefix. A second adoption pairs the current log end with MirrorMaker 2's old progress. It should end the prefix at the first record with the origin's header.

**Test.** `MirrorMakerAdopterTest.secondAdoptionEndsBeforeTheWorkersRecords` is expected to fail. A fix needs a new lookup in `TargetCluster`, which the test must then answer. No test shows the collision.
