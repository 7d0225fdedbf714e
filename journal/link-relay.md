# Crossing a link once

## Problem

North and East each fetch Harbor's records, so Harbor sends them twice. The inbound direction has two origins, and nothing to save.

## Design

`links.*.relay` names the peer that fetches them. The other peer follows its copies, as it does around a dead path, and has no subscription at the origin.
The relay's stream reports a stall while the origin does not serve it. That also ends the case in which the relay has lost its own path, and the two peers follow each other.

| Option | Verdict |
|---|---|
| A boolean, with the first peer as the relay | Not built. The order of a list would decide which site's failure matters. |
| Bypass a relay that sends no record for some seconds | Not built. In a backlog, each partition waits longer than that for its turn. |

## Measurement

Harbor wrote 300 incompressible records of 1 KB per second to 30 partitions, with a budget of 8 Mbit/s. The testbed had two workers per site and the `small` profile, on seven vCPUs that other builds and a seed search shared.
The setting was switched in one run, and each row covers 10 s. The latency is from the write to a consumer at East.

| Relay | Bytes per record out of Harbor | Median latency | 99th percentile | East's reported lag |
|---|---|---|---|---|
| None | 2,156; 2,162; 2,139 | 55; 56; 55 ms | 91; 81; 113 ms | 250; 211; 302 ms |
| North | 1,085; 1,115; 1,121 | 61; 60; 60 ms | 86; 85; 127 ms | 403; 457; 496 ms |

Over a cut of 21 s and its recovery of 31 s, a record cost 1,611 bytes, so about half still crossed twice. The cause was not traced. A relay's partition counts as served only after its first block, which can take more than 5 s in a backlog.
After North stopped, East's records were at most 5.2 s late. All 62,204 arrived once.

## Default

Off. The relay halves the outbound bytes for 5 ms. But the inbound direction decides the recovery under equal loads, the reported lag gains 0.2 s of the 1 s that counts as current, and North's failure delays Harbor's records at East.

## Wrong guess

The first version asked the relay while the origin's subscription was still open. A block that arrived before the answer made the partition bypass the relay for 30 s: 2,125, 1,304 and 1,532 bytes per record.
The simulation answered too fast to show it.
