# A planned switch stores the writes in flight twice

Fixed while the former site answers. **Found by** benchmarks, and by an independent model's history check.

**Symptom.** A few writes per switch were stored at both sites, even with idempotence.

**Cause.** The gateway closed all connections at once, so producers retried writes that the former site had stored.

**Fix.** A producer's connection starts no further request, and closes 200 ms after its last answer, or after 2 s.
Four switches under three librdkafka producers stored 19 of 36,316 writes twice before the fix, and 0 of 29,216 after it, in one run each.

For a site that does not answer, no fix prevents the second write. It has stored the write or not, and the gateway and all other sites see the same in both histories. Dropping the retry would lose the write in one of them.
That does not show that consumers must receive both. Both writes have the client's producer ID and sequence, but copies do not keep those.

**Test.** `ClientConnectionTest.switchAnswersTheWriteInFlightAndStartsNoOther`.

**Cost.** A producer pauses for up to 200 ms longer at a switch, and for 2 s if the former site is silent.
