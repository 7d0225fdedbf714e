# `reset-offsets` took the start of an adopted copy unchecked

Fixed. **Found by** an independent test of operator tools.

**Symptom.** A copy had lost the first 40 records that MirrorMaker 2 had written. A reset to the time of record 10 exited with 0, and all sites went to record 40.

**Cause.** The [check of a copy's start](reset-before-copy-start.md) needed the first record's origin offset, which an adopted record does not have.

**Fix.** The origin returns the hash and timestamp of its first record from that time on. The command refuses unless the copy holds that record.

**Rejected.** Comparing it only with the copy's first record would refuse an origin that has deleted more than its copy. Comparing timestamps assumes that they never decrease.

**Test.** `CopyStartCheckIT`

**Cost.** Two new fields in the response. Such a reset needs a reachable, upgraded origin, or `--allow-incomplete`. It is also refused if the record is over 10,000 offsets after the copy's first one with that or a later timestamp.
