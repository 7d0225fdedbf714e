# All dimensions at once

## Questions for separate machines

Bixby's load alone nearly saturates one machine with 32 vCPUs, so a multiple of it needs a cluster:

1. Do the promises hold with four times the records, partitions, groups and budget at once?
2. Which part saturates first, and what would ten times need?

The cost on brokers is per request, so 20 larger brokers per site carry that load with fewer cores than 40 or 160 would.
