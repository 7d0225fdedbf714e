# A worker with an outdated offset map lowered a position

**Found by** a review of the documented limits.

**Symptom.** After a paused worker resumed, a position was lower for about 1 s.

**Cause.** The worker received a checkpoint before the syncs that it had missed. It clamped the checkpoint to the end of its map, below the offset that another worker had committed.

**Fix.** A clamped translation waits while the log has records between the map's end and the group's offset.

**Rejected.** `LocalLog.clampToEnd` for that check. It takes at least 2 s to confirm an offset beyond the log end, which would stay committed that much longer after a truncation.

**Tests.** `UnavailableSyncsTest.outdatedMapLowersNoOffsetThatAnotherWorkerHasTranslated` and `offsetBeyondTheLogEndIsLoweredAtOnce`. They withhold the syncs; the pause was not repeated on real workers.

**Cost.** One lookup of the log end when a group's offset is beyond the map.
