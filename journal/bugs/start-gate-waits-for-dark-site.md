# The start gate admitted five groups per second while a site was dark

**Found by** the independent test of commands.

**Symptom.** 454 to 719 of 2,000 groups exhausted their retries of `/ready?group=`.

**Cause.** Each request dialled the dark site for 3 s, and held one of 16 permits meanwhile.

**Fix.** After a failed query, one query at a time waits for that worker, and the others treat it as silent at once. A single command therefore still asks every worker.

**Test.** `QueryCircuitBreakerTest`.

**Cost.** A concurrent query can miss a worker for one attempt after its return.

**With 20,000 groups** that fix was not enough, because each request still connected to every worker. `GroupQueryBatcher` now answers the waiting requests for single groups with one query,
and up to 256 wait (`HttpEndpointsIT.concurrentStartGatesGetTheAnswersOfTheirOwnGroups`). One query for all groups was rejected, since its size grows with the site.

Each row is one run on 20 shared vCPUs at a load average of 30 to 65. Two workers per site; all gates start within 20 s, ask one worker, and retry 100 times at 2 s.

| Code | Passed | Last pass |
|---|---|---|
| Without batching | 9,893 | 557 s |
| With batching | 17,032 | 106 s |
| With batching, and a client that sends its request as soon as it has connected | 20,000 | 87 s |

The first client was one overloaded event loop, and got an empty response for the other 2,968, probably because a request must arrive within 5 s of its connection.
That also ended about 7,200 gates of the first row, whose remaining 2,900 exhausted their retries.
