# Bursts of connections exhausted a worker's file descriptors

**Found by** an independent model's test at the limits, which compared the documented sizes, and by a test of the start gate.

**Symptom.** The manual asked for 8,192 descriptors, and permitted 480 connections per broker, which exceeds that from 18 brokers on.
10,000 simultaneous start gates took 10,000 descriptors of one worker. A worker without free descriptors blamed the brokers, its configuration file and its TLS files.

**Cause.** Each user had a limit of its own, or none. The JDK's HTTP server accepts every connection, and its executor's queue was unbounded.

**Fix.** `DescriptorBudget` divides the process's limit: an eighth for HTTP, a sixteenth plus 512 for links and files, and the rest equally among the brokers. The extended connection ranges shrink to a broker's part.
The HTTP server stops accepting at 520 active requests, so that the others wait in the kernel's backlog. `descriptor_limit_too_low` names a limit that is nearly used, or below 48 connections per broker.

| Rejected | Reason |
|---|---|
| A shared pool from which bursts draw | A slow broker could use more, but the first twelve bursts would take everything, and a pool shrinks only 30 s after its burst. |
| Only `jdk.httpserver.maxConnections` | The server closes the excess, and `curl --retry` does not retry that. It now bounds only connections that send no request. |
| Leaving the group when descriptors run out | With the budget, the cause is a limit that the other workers have too. |

**Cost.** With 8,192 descriptors and 40 brokers, commits get 91 instead of 384 connections per broker, so a slow broker delays its checkpoints more. Connections that send no request can fill the HTTP share, and further ones are then closed. The systemd unit's 65,536 give 109 brokers the full count.

**Tests.** `ConnectionBurstTest`, seen failing; `ConnectionRangeTest.burstsAtAllBrokersFitTheDescriptors` and `DescriptorMonitorTest` cover new code.
