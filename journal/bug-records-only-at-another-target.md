# A lagging target never gets records that only another target holds

Open; no fix was attempted. Found by an independent test, in which 3,700 records stayed at East after North had lost its disks.

Records travel only from their origin. Relaying them between targets is a new mechanism. The lagging target reports `origin_recreated` with the offset that it had reached.
`OpenRecordBugsTest.laggingTargetGetsTheRecordsThatOnlyAnotherTargetHolds` is expected to fail.
