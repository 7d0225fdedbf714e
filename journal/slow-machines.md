# Slow machines and a site's return, on separate machines

## Questions for separate machines

One machine cannot run Bixby's load with replicated brokers and idle cores, so it cannot answer these:

1. With one slow broker and one slow worker, how old are the checkpoints in each phase, and what do a stock producer and a stock commit need on the same brokers?
2. What do the senders wait for in Harbor's backlog and after North's return, and how are the leaders spread then?
3. Do the changes to those paths hold at the full size, with 40 brokers per site and an outage of 30 minutes?

Nine brokers of 8 vCPUs per site are the smallest deployment that has carried the whole load, so they answer the first two.
