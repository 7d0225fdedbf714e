# After a site's rebuild, writes are acknowledged and not stored

Fixed. **Found by** an independent test of clients under faults.

**Symptom.** After a rebuild of North and the failback, 2,200 of 5,100 acknowledged writes were stored nowhere.

**Cause.** The rebuilt cluster allocated producer IDs from 0 again, while the producers with those IDs had survived through the gateway. The broker took one producer's batches for retries of another's.

**Fix.** The gateway shifts each allocated ID by a pseudorandom 40-bit number of the route's generation. IDs of one generation stay distinct. Two generations that allocate a million IDs each overlap with a probability of 2 in a million.
A field for the generation was rejected: it would leave 32 bits for the ID, and two routes would share its values.

**Test.** `ProduceHandlerTest.rebuiltSiteDoesNotRepeatAProducerId`.

**Cost.** None. Existing IDs reach the brokers unchanged. A cluster that is rebuilt while it stays the active site needs a `switch` to it before its producers start.
