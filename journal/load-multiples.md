# All dimensions at once

## Questions for separate machines

Bixby's load alone nearly saturates one machine with 32 vCPUs, so a multiple of it needs a cluster:

1. Do the promises hold with four times the records, partitions, groups and budget at once?
2. Which part saturates first, and what would ten times need?

The cost on brokers is per request, so 20 larger brokers per site carry that load with fewer cores than 40 or 160 would.

## Runs

Each site had 20 brokers of 6 vCPUs with replication factor 3, and eight workers of 4. The load was [the main job's mix](time-breakdown.md#method) at `--scale 4`, with a budget of 1,600 Mbit/s.

| Commit | Result |
|---|---|
| `5029e5a0` | Never current, without any fault: copies ran at about 60% of the load. Brokers spent up to 64% of their time in the kernel, and first writes took 11 to 21 s already at a scale of 0.3. |
| The same, with a read-ahead of 128 kB | No write of that warm-up took 10 s. At `--scale 4` the copies ran at 70 to 90%, and checkpoints were up to 158 s old. |

**The read-ahead.** The machines' disks had a read-ahead of 8 MB, so the first access to each memory-mapped index file zeroed 8 MB. The compacted topics roll their segments every 20 s.
All earlier runs on separate machines had this, and it explains their slow first writes, for which we had suspected the workers' fences.

In the second run the workers used 1.2 of 4 cores. The brokers were 75% busy, and the hosts withheld 45 to 65% of the CPU from six of them, which were then saturated.
Of the brokers' runnable stacks, 40% handled fetches, 25% were the log cleaner, and 8% handled produce requests. The workers made it worse: timeouts led to fences of whole shards, and lateness led to seeds.
