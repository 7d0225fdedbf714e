# A replacement site lacks adopted records that only the second survivor retains

**Found by** an independent test of the transfer of adopted records, on real processes. Before the transfer existed, the missing records were reported.

**Symptom.** East had deleted 50 of 100 adopted records, and Harbor none. The new site took East's, was ready, and reported nothing.

**Cause.** The transfer compared only the ends of the peers' adoptions, and took the first site by name among equals.

**Fix.** The start decides, because the sink copies or reports whatever follows a shorter adoption, whereas nothing can be put before one. A probe now describes the first retained record.
If two peers have the same one, the further end wins as before. Otherwise the earlier timestamp wins, and then the earlier start by counting back from the end.

**What remains.** Adopted records have no origin offset, so both are estimates. If the records that one peer has deleted have later timestamps than its first retained one, it is chosen, and nothing is reported.
Counting first would fail after each restart of MirrorMaker 2 instead, which leaves duplicates. An exact answer needs a search for one peer's first record in the other's copy, which was not built.

**Tests.** `PeerAdoptionIT.copyTakesThePeerThatRetainsOlderRecords`. `copyTakesThePeerThatRetainsOlderRecordsWithLaterTimestamps` is expected to fail.
