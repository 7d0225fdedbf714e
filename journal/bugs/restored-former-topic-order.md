# A restore that undid a recreation put the former topic's first records after its lost tail

**Found by** an independent test of the gateway.

**Symptom.** A new group read records 0 to 4 and 20 to 39 of a copy, and never 5 to 19. In another history, the copy had no virtual offsets for minutes.

**Cause.** A lost entry of another topic raised the incarnation of the chain's first entry. That is right for a recreation, but here the chain's first entries preceded that topic.
Also, the empty segment with which a copy returns to a former topic had no history ID, so the gateway compared the replacement with itself.

**Fix.** If both topics have the same root ID and the lost one has the higher incarnation, only the entries that the peer did not know before it are raised. A checkpoint's entries do not show those, and raise none.
The empty segment keeps the ID of the one that it continues.

**Test.** `OriginHistoryTest` for the order. The second change follows from the logs of one run, and has no test of its own.
