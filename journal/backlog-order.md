# Fetch order and depth in a backlog

## Problem

At the full record load without groups, a 20 s outage took 9.8 s against a limit of 3.6 s. The link rate fell from 345 to 110 Mbit/s.
By arithmetic, one 2 MiB fetch in flight gives 70 MB/s at a broker latency of 30 ms, and a worker at Harbor needs 90. With equal
turns, the partition that has 4% of the records finishes last and alone.

## Options

| Option | Outcome |
|---|---|
| Equal turns | In `FlowControlTest`, a partition with 1,500 records has copied 32 when 100 small ones are 90% done. |
| Every second turn to the largest backlog | Rejected by arithmetic: 750 live partitions would each wait behind a 768 KiB block, 13 s per round. |
| **Up to half of the bytes to the largest backlog** | 734 instead of 32 records, and live partitions stay within 0.5 s. |

Commits b3cef77 and a9f7215 also added a second catch-up connection, 1 MiB per partition, a buffer target that follows the rate, and
separate produce connections for large batches. These were **not measured separately**. All changes between c83db1c and 1a5140a,
including those to the link and to positions, shortened the recovery from a 60 s outage from 18.7-23.0 s to 14.2-18.2 s.

## Deferring live partitions

This was later [replaced by longer record intervals](backlog-admission.md#each-change-by-itself).

A partition that has caught up returns to one-record batches, which take the CPU that the remaining backlog needs. While 100 lagging
streams of its priority wait, it is now fetched every 5 s. By itself, that shortened a recovery at the full load from 15.3 to 13.6 s,
and lowered RSS from 1.19 to 1.03 GB (one run each). The cost is up to 5 s of lag for those partitions, also during a wide backfill.

The first version counted every lagging stream, so 100 blocked partitions would have delayed all others for good. Only those
that wait for admission count.

## Hot partitions behind a full window

A stream may hold twice the unused window, so a slow target reduces a hot partition to one fetch per round trip. It may now hold
what the target has released of it, up to a quarter of the window. In `FlowControlTest` it then copies 2,379 instead of 1,704 records.
It may also pass the catch-up queue in every second request, which was not measured by itself.
