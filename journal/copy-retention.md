# Retention of copies

## Problem

In a0effeb the leader set a copy's configs to its origin's in every cycle. That deleted 90 of 100 records of an adopted archive,
all records of a local topic whose republished headers made it look like a copy, and 20-27% of 100-byte records under
`retention.bytes`. The same code shortened a copy after its origin was recreated, when the copy held the only old records.

## When a limit may fall

These options were compared by reasoning. Only the last was built (f0e13de).

| Option | Outcome |
|---|---|
| Never | An origin that shortens its retention to free disks, or for legal reasons, would not be followed. |
| Store a floor at adoption | Misses manual changes and removed overrides, and needs a catalog entry that older leaders do not write. |
| Store every derived value | Exact, but doubles the catalog, and has no value for existing copies. |
| **Only with the origin's, if the copy still has the derived value** | Needs no new state: the catalog already has the previous origin configs. |

Its weakness is a coincidence: once the origin has had the operator's value, the copy follows again. I first compared each limit
alone. An unlimited archive of a compacted origin then matched that origin's unlimited time, and would have followed its
change to `delete`. A copy that kept its policy now keeps all its limits.

If an alteration fails and the leader then changes, the previous origin configs are lost. The copy keeps the longer value and
reports it.

## `retention.bytes`

| Option | Outcome |
|---|---|
| A fixed factor | The worst case is 8 (49 bytes on a record of 7). That would fill disks for 1 KB records, which need 1.05. |
| No limit, and `DeleteRecords` up to the origin's log start | Exact, and would also serve repartition topics. It needs the Delete ACL, which deployments have not granted, the log starts on the link, and every local group's position. Not built. |
| **A factor from the copy's log size per offset** | One `DescribeLogDirs` and two `ListOffsets` per 30 s, only if such a topic exists. It overestimates for compressed and compacted logs. |

Wrong guess: that scaling the limit suffices. Kafka deletes a segment only if the rest still reaches the limit, so an origin holds up to one
segment more. A second segment covers the deletion of a segment whose records are larger than the mean.

Copies of repartition topics, and untiered copies of tiered topics, get Kafka's default of 7 days. That bounds the disks, but it
expires records whether or not a local group has read them. Existing copies are not shortened.

The [independent check](data-safety-check.md) lost records through this expiry, the coincidence and the measured factor, and changed all three.

## Rejected configs

A policy's message is free text, so the rejected config is found with `validateOnly` requests: one without all optional configs, then one
per config. The result is kept for 10 minutes. Trials are sequential, so a policy that rejects thousands of topics slows that cycle; this is unmeasured.
