# An operator's drill from the manual

A model that had read only the manual and `--help` ran the runbooks on d205b70f: `testbed up --profile small --workers 1`, on four cores of a saturated machine, with 20 records/s per producer.
The clients were the manual's Java consumer (4.2.2), kcat, and Python consumers, producers and a transactional job (librdkafka 2.0.2). What they printed was compared with the acknowledged writes.
Kafka Streams, Connect, schemas and ACLs were not tried. Times are single runs.

## Steps and results

North's links were cut about 4 s before it was killed, so that records were stranded.

| Step | Missing records | Repeats per group | Time |
|---|---|---|---|
| Prepare, audit and rehearse, with direct clients and with a gateway added later | | | The audit passed after declaring the groups, creating two topics and accepting `output_stranded` |
| Direct clients move to East, twice | Only stranded ones, until North returned | 6 to 56; 108 and 123 behind the rewound job | `--consistent` 19 s, a start gate 1 to 7 s |
| North returns | 0 | 30, and 61 behind the job: stranded records that they had processed | |
| Direct clients fail back | 0 | 0; 2 for the Java example, which does not close | 4 s; 36 s for that example |
| They fail back although North is still cut off | 0 | About 1,900: all their work at East | |
| The gateway switches automatically, twice, and fails back | 0 | **93 and 81** when North returned; 0 and 1 at the failback | The route moved after 10 s; `switch` back 4 to 7 s |
| West replaces North | **All of North's**, until the workaround | | |

## Bugs

1. **A new site does not copy a lost site's topics from two peers.** West's copies stayed empty for over 3 minutes, while it received 10.6 Mbit/s from East.
   With one peer for `invoices`, set through `flows`, that topic was complete within 12 s and the others stayed empty. With one peer for all, all equalled East's copies.
   A profile and the source suggest a loop: with several peers, the first record's leader epoch is a gap, the search at that gap finds the same stream, and accepting it clears the queue.
   Meanwhile `switch --to west` exited with 0 after 33 s, because `longer_copy_at_peer` cleared for a moment, 1 s before the switch, with the copies still empty.
   Both are [fixed](passed-gap-audit.md#causes). A new site on real brokers then had all 8,040 records of two topics at its first 200.
2. **A gateway's group repeats the stranded records that it had processed.** The manual promised no repeat. A member rejoined at East, its commit of offset 1565 succeeded, and `OffsetFetch` then returned 1543.

## What the manual lacked

| Finding | Change |
|---|---|
| `start-site` does not undo a `cut`, so `/ready` never passed. | The testbed's page names `heal`, and how to strand records. |
| In a failback with East unreachable, the printed action is `start`. | The runbook says to repair that first. |
| The failback's curl line hides the body that the next sentence refers to. | It says to omit `--fail`. |
| `--consistent` causes `position_rewound`, whose fix suggests a reset. | Step 5 says that it needs no action. |
| Start gates in sequence add up, and a consumer that does not close delays `failover`. | Both are stated. |
| Consumers also reread stranded records that they had processed. | Stated for direct clients and the gateway. |
| The gateway's page did not mention the audit or a rehearsal. | It says how to run both. |
| A new site must join the route's `sites` before `switch` accepts it. | Added to the gateway's page, and the switch to the replacement's runbook. |
| The new site's `check` fails until its copies are complete, two steps later. | Step 3 says so. |

Two outputs were misleading, and are unchanged. `status --groups` prints the state `source unreachable` for a healthy site, because it assumes that site's loss.
The fix of `longer_copy_at_peer` suggests moving a site to `lost-sites` that is already there.
