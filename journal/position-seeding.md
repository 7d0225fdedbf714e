# Seeding only the groups that a new topic concerns

## A new topic visited every group

Each shard ran `SeedSelector` for all of its groups, and scanned all of its partitions, whenever a topic appeared or grew.

| Option | Result |
|---|---|
| A Bloom filter of name prefixes per group | Rejected on paper. It still visits every group, and a name has dozens of prefixes. |
| An index from name prefixes, patterns and declarations to groups | Chosen: `TopicInterests`. Entries are only added, and those of removed groups are purged once they are half of all. |

During an outage, a new topic still concerns every group that ran at the unreachable site, so all groups are visited.

## Lateness counted as an outage

At four times the benchmark's load, with all links up, 897 idle groups exceeded the limit on outage seeds. Slow brokers had stopped the reading of single offsets partitions, so those shards sent neither rows nor progress.

- A site now counts as dark only if the imports of all shards of a worker stand still. With different partition counts at the two sites, each shard depends on all of the other site's, and one stalled partition is still enough.
- A peer's report of an old import now counts only if the third site does not serve it at all.
