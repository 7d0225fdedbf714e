# A worker that outlived a restore caused duplicates and skips

**Found by** an independent test of site life cycles.

**Symptom.** North's brokers were restored from an offline backup while its workers ran. A copy then held 700 records for 600, and a moved group skipped one or two.

**Cause.** The restore reused the leader epoch. The workers' maps of the lost history had higher fence offsets, so they outranked the new owner's, and were written to the restored topic.

**Fix.** A takeover checks a map against the headers if it has a record at or after the fence marker. `RestoredCopyCheck` writes a tombstone for a
higher version that no successor can have written, which resets every worker's index. It keeps watching, because such a snapshot can arrive later.

**Rejected.** Ending the worker. Under load, it retries its pending snapshots before it can notice the restore, and the stored map would outlive it.

**Test.** `RestoredCopyTest`.

**Cost.** The copy's range archive is deleted too. Translations use the old map until the copy is fenced again.
