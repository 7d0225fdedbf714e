# A lagging target never gets records that only another target holds

Open; no fix was attempted. Found by an independent test, in which 3,700 records stayed at East after North had lost its disks.

Records travel only from their origin. Once the origin has lost them, only a peer's copy has them, and the origin cannot wait for its targets without blocking local writes (P1).
Every fix is therefore a relay between targets: a feed that serves a copy by origin coordinates, and a rule that delays the new origin's records until every peer has answered. That is possible, but a new mechanism. The lagging target reports `origin_recreated` with the offset that it had reached.
`OpenRecordBugsTest.laggingTargetGetsTheRecordsThatOnlyAnotherTargetHolds` is expected to fail.
