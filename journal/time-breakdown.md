# Where the main job's time goes

## Questions for separate machines

One machine with 32 vCPUs is nearly saturated by the full load with one broker per site, so it cannot answer these:

1. With 40 replicated brokers per site and idle cores, how far is the recovery from the link's limit, and what do the workers wait for?
2. Do checkpoints stay within 10 s at the first commits, in the backlog, and after North's return?
3. Which workers finish last, and why?

The smallest deployment that answers them is Bixby's own, because the requests grow with the number of brokers.
