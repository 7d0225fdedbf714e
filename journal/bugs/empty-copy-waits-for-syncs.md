# An empty copy got no position while its offset syncs had no leader

Fixed. **Found by** the position simulation, as [delays after a site's return](missed-seed-events.md).

**Symptom.** A group had no offset in a new copy until the failover of its sync partition ended. A consumer with `latest` that started after the first records skipped them.

**Cause.** Without the syncs, a worker maps a copy from its headers, and used only a map with records. A copy is empty in that time if its origin is idle, or its sink waits for the syncs.

**Fix.** If that scan finds no record and the log starts at 0, a position is clamped to 0. It follows the copy like any clamped position.

**Rejected.** Using the empty map for everything. It would convert a commit in a copy whose records were deleted to origin offset 0, and call that exact.

**Test.** `EmptyCopyPositionTest`, a former expected failure.

**Cost.** None measured.
