# A translation replaced the commits of a replay that the interceptor had stored

Found by an independent test of clients. A group started on a clamped position, sought back, committed part of the replay and restarted. It skipped 2,142 records.

Its commits were above the clamped offset, so no worker saw a rewind, and the other site's higher checkpoint won as soon as the group stopped. Only the interceptor knew of the seek.
`ReplayDetector` now reads the group `__sitemirror.rewinds.<group ID>` before a translation may replace the commit of a run that began on a clamped position. A stored seek makes
that commit a rewind.

The first attempt failed its test after a takeover: the clamped position was in no snapshot yet. It is now stored when the group's subscription changes.

Test: `UnclampedPositionTest.keepsTheCommitOfAReplayThatARecordFilterHasStored`. Cost: one offset fetch per commit of such a run, and the stored field `clamped_end_offset`.
A rebalance that looks like a seek now also lowers the other sites' positions to the offset that the group is really at.
