# The start gate admitted five groups per second while a site was dark

**Found by** the independent test of commands.

**Symptom.** 454 to 719 of 2,000 groups exhausted their retries of `/ready?group=`.

**Cause.** Each request dialled the dark site for 3 s, and held one of 16 permits meanwhile.

**Fix.** After a failed query, one query at a time waits for that worker, and the others treat it as silent at once. A single command therefore still asks every worker.

**Test.** `QueryCircuitBreakerTest`.

**Cost.** A concurrent query can miss a worker for one attempt after its return.

**Not measured:** 20,000 groups. Each request still opens a connection to every worker. If that is too slow, requests beyond the 16 could share one query for all groups.
