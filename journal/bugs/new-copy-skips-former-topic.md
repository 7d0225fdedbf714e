# A new copy skipped the former records of a recreated topic

**Found by** an independent test of record copying.

**Symptom.** A copy that was created or refilled after its topic's recreation held only the second topic's records in up to all of its partitions, without an incident.

**Cause.** The time since which a partition was idle started at 0, so the check for a lost tail was due at once. Its request says that the origin has accepted the position,
which was never checked. The peer then offered only the current topic. The simulations' clocks started at 0 too, which hid it.

**Fix.** The check needs a position that the origin has accepted. The field starts at the takeover.
The clocks of the sink and data-lane fixtures start at a value that depends on the seed, and can be negative. No other field of `sink`, `source` or `feed` is read while it is 0; two of `SimulatedNetwork` were.

**Cost.** None.

**Test.** `CopyStartTest.getsAllRecordsOfItsPeer` combines three beginnings of a copy, three histories of the origin and four ways to reach it.
