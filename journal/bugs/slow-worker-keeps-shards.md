# A starved or repeatedly paused worker keeps its shards

Found by an independent test of the limits. One of three workers shared a core with 120 busy loops, or ran for 50 ms after each pause of 1 s. Checkpoints were 44 and 17 s old.
A worker without free descriptors reached 71 s.

**Cause.** The peers evicted the worker once. It rejoined within seconds and got its full share, and they evicted it again only after a heartbeat, which never came.
It heard no peer either, so it kept its weight and evicted them. The weight followed run-queue wait and steal time only.

**Fix.** [A probe](../worker-delay-probe.md) measures how long work waits inside the worker. One that is far slower than its peers stays out of the group until it keeps up, and evicts nobody.

**Cost.** A recovered worker needs at least a minute to regain its share, and answers `/health` and `/ready` with 503 while it is outside the group. If two of three workers fall silent
at once, the third evicts them after 3.5 s instead of 1.75 s. If it hears no other site either, it waits for their sessions to expire. Heartbeats have four new fields, which 0.3.0 ignores.

**Test.** `SlowWorkerTest`.
