# `failover --consistent` missed output behind an open transaction

**Found by** an independent model's test of positions.

**Symptom.** A second producer left a transaction open in a job's output topic. The job committed 250 more records, and North went dark. `audit` had shown a lag of 150 ms, `--consistent` rewound nothing,
and 250 of 300 inputs had no output at any survivor.

**Cause.** A copy is complete at its origin's last stable offset. The lag therefore omits committed records behind an open transaction, but it decided until when output had arrived.

**Fix.** A source tracks, for each stream, a time before all records that are held back. Its heartbeats carry the oldest, and a peer that serves its copies passes them on. A target keeps such a hold until its copies have passed its end,
and reports it as `heldMs` beside the lag. Their sum decides `output stranded`, the rewind, and the times that `audit` and `status` print. The stored progress includes it, so it survives a takeover while the origin is dark.

| Option | Result |
|---|---|
| Count held records in the lag | Rejected. A producer with transactions of minutes would fail `/ready` for good, and the sinks' probes wait for the same time. |
| Export a transactional checkpoint only once all transactions have ended | Rejected. It breaks the bound on the checkpoint age. |
| Always rewind by `transaction.max.timeout.ms` | Rejected. It repeats 15 minutes after every failure. |

**Cost.** Workers do not know a job's output topics, so any open transaction of a site delays a planned move of its transactional jobs, and extends their rewind. After a takeover, the lag includes the hold until the copies have caught up.
A heartbeat has a new field; an origin of release 0.3.0 reports no holds.

An independent model's test found that this wait advised only to watch the lag, which was already 0. Its message now names open transactions, and the state to accept. The wait stays: Kafka links no producer to a group's output topics.

**Tests.** `HeldRecordsTest`, `LateOutputDeclarationTest.waitForOutputNamesOpenTransactionsAsACause`, `TakeoverStatusTest.recordsBehindAnOpenTransactionStayMissingAfterATakeover`.
