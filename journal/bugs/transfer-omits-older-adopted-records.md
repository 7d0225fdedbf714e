# A replacement site lacks adopted records that only the second survivor retains

**Found by** an independent test of the transfer of adopted records, on real processes. Before the transfer existed, the missing records were reported.

**Symptom.** East had deleted 50 of 100 adopted records, and Harbor none. The new site took East's, was ready, and reported nothing.

**Cause.** The transfer compared only the ends of the peers' adoptions, and took the first site by name among equals.

**Fix.** The start decides, because the sink copies or reports whatever follows a shorter adoption, whereas nothing can be put before one. A probe now describes the first retained record.
If two peers have the same one, the further end wins as before. Otherwise each peer searches its copy for the other's first record, and the one that has it starts earlier (`AdoptedCopyOrder`).

**Wrong guess.** The first fix took the earlier first timestamp. If the records that one peer had deleted had later timestamps than its first retained one, it was chosen, and nothing was reported.
Counting back from the end would fail after each restart of MirrorMaker 2 instead, which leaves duplicates. Both now decide only if neither copy has the other's first record: counts if they show disjoint copies, otherwise timestamps.

**Cost.** Two optional fields of a request that no release has. The searches alternate in steps of 16 MiB, so each peer reads about as much locally as the other has deleted, or its whole adoption if there is no match. No record crosses the link for it.

**Tests.** `PeerAdoptionIT.copyTakesThePeerThatRetainsOlderRecords`. Its case `earlier` was an expected failure before, and `earlier-distant` needs two steps.
