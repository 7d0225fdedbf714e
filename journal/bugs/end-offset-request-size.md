# Many lagging topics ended a worker

**Found by** the independent stress test.

**Symptom.** With 16,500 lagging topics of 240 characters, the target's worker exited on its own message of 4.4 MB.

**Cause.** `EndOffsetPoller` named every lagging topic in one request.

**Fix.** A request has at most 10,000 streams, and the next follows its response.

| Other message | Bound |
|---|---|
| Subscriptions, exported topics, ACLs, digests | 100, 1,000, 40 and 500 entries |
| End offsets | 10 bytes for each of at most 150,000 streams |
| Checkpoints | 30,000 rows and 512 Ki characters |
| Status and position queries | `Requests` fails the one request |

**Test.** `ManyLaggingTopicsTest`.

**Cost.** One more round trip per 10,000 lagging streams.
