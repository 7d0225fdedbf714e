# The gateway's partition indexes and offsets

Applications store both, so they cannot change after the gateway's release. `VirtualOffsetsTest` and `NamespaceTest` pin them.

## Partitions

Adding a site or a partition must renumber nothing, and a topic may be missing at a site or differ in its partition count.
Clients need dense indexes: assignors take a topic's partition count and assign 0 to n - 1.

| Option | Verdict |
|---|---|
| `p * siteCount + site`, as in the spike | A fourth site renumbers everything. |
| A stored table per topic, appended to as partitions appear | It has no unused indexes, but needs one authority. Two sides of a cut would give one index to two partitions, and a partition that is created while the authority is dark could not be read. That is exactly when producers move. |
| **`p * slotCount + slot`** | Chosen. It needs no agreement after the route's creation. The route stores the slot count and each slot's site; slots are only appended. |

An index without a local partition is a *placeholder*. It is empty, its position is 0, and it becomes real without a change of the
partition count. Its leader is the bootstrap node, so it never appears in a fetch that goes to a broker. A classic member pays one more
connection and two empty fetches per second for all of its placeholders. KIP-848 members get none, because the broker assigns local partitions.

Placeholders unbalance the round-robin and sticky assignors when the member count shares a factor with the slot count. With Kafka 4.4.0's
assignors, 48 partitions per origin and 2 to 16 members, these member counts gave one member over 1.3 times its even share of real partitions:

| Slots | Range | Round robin and cooperative sticky, one origin | The same, three origins |
|---|---|---|---|
| 3 | none | 3, 6, 9, 12, 15; at worst 3.0 times | none |
| 4 | none | all 8 even counts; 4.0 | 7 counts; 1.3 |
| 5 | none | 5, 10, 15; 4.8 | 5, 10, 15; 1.7 |
| **7** | none | 7, 14; 6.9 | 7, 14; 2.3 |
| 8 | none | all 8 even counts; 8.0 | 7 counts; 2.7 |

The default is 7: the fewest affected group sizes, and room for four more sites. Its worst case is bad, and the manual must name it: with 7 or 14
members, use the range assignor or KIP-848. Rotating the slot by `p` would move the problem to other sizes and make the indexes hard to read; it was not measured.

## Offsets

| Option | Verdict |
|---|---|
| The origin's offset | The spike skipped 191 to 895 records after a lost tail. |
| A number that the origin raises at every lost tail, and the offset | The origin cannot always know: Kafka keeps no trace of a truncation. |
| Bit fields: incarnation, leader epoch, offset | The spike had 44 bits of offset, so epoch 512 exceeds 2^53 before any incarnation. Within 53 bits, 5 + 13 + 35 would limit a partition to 34 billion records. |
| **`(incarnation + 1) * 2^48 + epoch * 2^30 + offset`** | Chosen |

An epoch only has to advance the number by more than a lost tail, not by more than the whole log. The sum therefore has room for 2^17 epochs together with
2^47 offsets, and stays exact in a double for 31 incarnations. The costs:

- A virtual offset cannot be decoded without the log. No operation needs that: every lookup compares encoded values.
- A lost tail of more than 2^30 offsets per elapsed epoch does not increase. A copy then stops with an error; an origin refuses positions beyond its end.
- The difference of two offsets includes 2^30 per election. Fetch responses therefore give watermarks relative to the position, and lag monitors must ask the brokers.

The incarnation is the workers' (`docs/history-ids.md`). It can rise after clients have seen it, which invalidates the partition's cursors and repeats records.

The numbers below 2^48 are for records without such coordinates: those adopted from MirrorMaker 2, and those of a topic that was deleted before it had a history. They get `(slot + 1) * 2^42 + local offset`.
A shared range cannot work. Their numbers would have to be at most the true ones, so that a position from there passes nothing at the origin, and at least the true ones for the opposite move.
