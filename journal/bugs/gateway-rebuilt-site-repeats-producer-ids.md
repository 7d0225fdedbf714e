# After a site's rebuild, writes are acknowledged and not stored

Fixed. **Found by** an independent test of clients under faults.

**Symptom.** After a rebuild of North and the failback, 2,200 of 5,100 acknowledged writes were stored nowhere.

**Cause.** The rebuilt cluster allocated producer IDs from 0 again, while the producers with those IDs had survived through the gateway. The broker took one producer's batches for retries of another's.

**Fix.** The gateway gives each producer 47 random bits instead of the allocated number. The broker still authorizes the request.

| Rejected | Why |
|---|---|
| A field for the generation | It would leave 32 bits for the ID, and two routes would share its values. |
| Shifting the allocated IDs by a number per generation | Built. An independent model's test lost 10 of 100 writes after a rebuild of the active site, which starts no generation at running gateways. |
| The cluster's or a topic's ID as the seed | A restore keeps both. |

**Test.** `ProduceHandlerTest.rebuiltSiteDoesNotRepeatAProducerId`. `ClientSessionTest` no longer expects the site's slot in the ID.

**Cost.** Existing IDs reach the brokers unchanged. Among 100,000 producers that one partition remembers, two share an ID with a probability of 4 in 100,000.
