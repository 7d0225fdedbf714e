# Local writes with and without workers

## Questions for separate machines

One machine cannot run Bixby's load on replicated brokers without workers and brokers competing for cores, so it cannot answer these:

1. How long do stock producers' writes take on the same warmed brokers with and without workers: at the load's start, in a backlog, with one slow broker, and when one broker leads a third of the partitions?
2. Does a limit on the batches in flight remove the difference, and what does it cost the copies?

Nine brokers of 8 vCPUs per site are the smallest deployment that has carried the whole load.
