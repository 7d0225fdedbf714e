# The gateway's limits, and its fault scenarios

All runs had 4 cores of a machine with a load average of 100 to 170, so no time here is a benchmark. Each figure is from one run without TLS.

## What a consumer needs

| Measurement | Result |
|---|---|
| `bench switch --members 100 --brokers 3`, ended before its failback and its check | 488 connections before the switch, and 620 after it |
| 40 Java members, one broker | 160 connections before and after a planned switch |
| File descriptors | 120 with one broker per site, and two per connection |
| Heap | 5.2 KB per connection, and 450 bytes per partition that it fetches |

The count follows a member's leaders, and not the site's brokers. By extrapolation, 1,000 members of that benchmark need 6,200 connections or more, and `ulimit -n` 20,000 allows 8,976.
The first estimate was ten per member, because it assumed that each leaves a connection to every former leader.

Three budgets, the connections and the state per fetched partition are bounded by the heap ([the bug](bugs/gateway-waiting-frames-exhaust-memory.md)).
The tables of members, producers and client IDs have only fixed counts, of 200,000 to 1,000,000 entries, which a heap below the default may not hold.

## At the limit of connections

A gateway with `ulimit -n` 700 accepts 175 connections. It served a group of 40 Java members through a switch, and a second such group then started.

| | First group | Second group |
|---|---|---|
| Partitions that delivered a new record | 40 of 40 at once | 22 of 40 within 15 s |
| After the first group was killed | | 40 of 40 within 1 s |
| Exceptions | None | None |

The gateway evicted 97 [idle connections](bugs/gateway-idle-connections-fill-limit.md), closed 1,767 new ones, reported `clients_disconnected`, and used at most 470 descriptors in the samples.

## `GatewayFaultsIT`

| Commit | Result |
|---|---|
| `2936f17a` | 17 of 21 passed |
| `dafb98d2` | 21 of 21 passed |

Three failures were [a producer's overtaking batch](bugs/gateway-sequence-gap-ends-producer.md): two after a switch away from a silent site, and one after a planned failback.
The fourth was in `groupWithoutACheckpointAtTheTargetSkipsNothing`. It expected three writes from the moment of the switch while North was still cut off, which by their numbers North had acknowledged and stranded.
It now expects all records that Harbor holds at that point, and all acknowledged ones after North's return as before. No scenario has two gateways behind one address.

## A lead that did not reproduce

A librdkafka group had once stalled for 32 s after a broker's restart. Four groups behind a gateway and four at the brokers ran through four kills and restarts, which covered each of three brokers.
The longest pause of any partition was 11 to 15 s at the brokers, and at most 1 s more behind the gateway.
