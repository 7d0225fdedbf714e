# A loss stays until it is acknowledged

**Problem.** An incident was a timer of one hour in the worker that found it. A restart or the hour's end left "No problems", and `verify` cannot compare records that both sites have deleted.

| Decision | Alternative, and why not |
|---|---|
| A topic of its own, which every worker follows on an existing event loop | The catalog republishes its whole state for each record, and a retention loss has one incident per partition. |
| One key per kind and partition, with the latest incident | One key per incident grows without bound while an application writes to a copy. The log still has every range. |
| An acknowledgement names the incident's ID under a second key | A tombstone would remove an incident that arrived after the operator looked, and a takeover would find a foreign record again. |
| Every worker reports all incidents, and `status` takes the maximum | If only the leader did, they would vanish during its takeover. |
| A partition's appends wait for its first open incident to be stored | Otherwise a crash after the append hides the gap from the successor. Later incidents of that kind do not wait, so a copy that lags behind retention is not slowed further. |
| `/ready` names incidents, but does not fail | Waiting restores no record. The groups that would skip one have `position_below_log_start`, which does fail it. |

## Records that an application wrote to a copy

A failback exited with 0 while 6 of 30 records existed only in the source's copy. The source now compares each group's committed offsets with the last foreign offset of the open incident.
Only groups that have had clients there count. `ForeignRecordInspector` uses only the summaries of the shard's engine.

A sink finds such a record with its next append, but in an idle copy only after up to 10 s. A query for stopped groups therefore also examines the ends of their copies. That was first limited to 32 groups per worker,
because a fetch per partition and poll would load the thread that translates positions, and a larger move could exit with 0. It now looks up the log ends, in one request per broker, and reads only where the stored offset map has not reached them.
A large query gives the maps 600 ms for that. A batch with an origin header, of a producer that the map does not know, keeps the group pending until the sink has judged it.

**A crash before the incident is stored.** The sink finds a foreign record only after its own next append, and a successor reads only from the end of the offset syncs. The syncs therefore do not pass the first such record until its incident is stored.
Waiting for each later one would stop a copy that an application writes continuously: the check of the log end after that wait would always find another. A successor instead extends an open incident to its predecessor's last record.

**What remains.**

- Acknowledged keys are never deleted: two per kind and partition.

**Tests.** `IncidentLogIT`, `ForeignRecordTest`, `ForeignRecordInspectorTest`. Each failed with its mechanism disabled. On a testbed, a `foreign_records` incident outlasted the kill of both workers of its site, and ended with `acknowledge`.
