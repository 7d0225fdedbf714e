# Positions in a lost log passed its replacement

**Found by** an independent test of restores on real brokers.

**Symptom.** A partition was empty in a backup, or absent from it. After the restore, a group that had read 20 lost records was committed at offset 20 of the new ones, and the start gate answered 200.

**Cause.** Both chains began with an entry that had no predecessor. Without a common ID, leader epochs decide, because the stored IDs may merely have been deleted, and the restore had reused the epoch.

**Fix.** The predecessor of an entry at offset 0 is derived from the topic ID of `__sitemirror.histories`. A restore keeps that ID and a deletion changes it, which separates the two cases.

**Rejected.** Taking any two roots for different histories: a deletion of the stored IDs would return every group to offset 0.

**Test.** `HistoryIdTest.positionInALostLogPassesNoRecordOfItsReplacement`.

**Cost.** A backup from the 5 s between a partition's first record and its ID returns its positions to offset 0.
