# A restore that undoes a recreation copies the first topic again

Open; only the report was added. **Found by** an independent test of the operator's tools: both copies got 1,000 of 1,000 records again, with only `origin_recreated`.

**Cause.** A sink keeps one origin position, and takes any other topic ID for a new topic.

**Now.** If the offset map has a segment with that ID, the sink reports `duplicate_records`.

**Not attempted.** Resuming at that segment's end. The restored log can be shorter and already rewritten, so the divergence search and both translations would have to
work across the other topic's records. A mistake there would skip records instead of repeating them.

`OpenRecordBugsTest.copiesOnceIfARestoreUndoesARecreation` asserts the report, and expects the check for duplicates to fail.
