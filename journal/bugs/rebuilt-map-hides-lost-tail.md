# A rebuilt offset map hid a lost tail

**Found by** an independent model's test of the operator's tasks.

**Symptom.** East held a group before 30 records that North had lost in a restore. After East's offset maps were deleted, which the manual permits, the offset passed them, and `failover` exited with 0.

**Cause.** A map of over 1,000 offsets was rebuilt from the copy's two ends, on the guess that a divergence between them can only repeat records.
A shorter one had the segment, but without its point of divergence, which switched off the check for a position whose leader epoch and offset are in both histories.

**Fix.** A lost tail ends where the origin's leader epoch or topic changes, so the rebuild finds each such change by bisection, and maps the records around it. If the origin's history has one leader epoch twice,
it reads all records of that epoch. The same applies to a map that is derived from headers while the stored one is unavailable. An unknown point of divergence counts as one that the position may precede.

Reading the whole copy was rejected, because its sink waits for the result, and a copy can have terabytes.

**Cost.** A rebuild takes about log2(offsets / 1,000) fetches per leader epoch in the copy. A group before a rebuilt divergence stays at its offset instead of advancing to the tail.

**What remains.** The history keeps 16 current and 16 lost entries. A reused leader epoch that it has evicted is not found.

**Test.** `RebuiltMapTest.groupStaysBeforeALostTail`.
