# A worker can exhaust a single broker's `max.connections.per.ip` (open)

Found by a review of the documents, and not reproduced. With one broker per site, a worker opens up to about 220 connections. Clients that share its address and a limit
below that get none. The worker itself tolerates refusals.

No fix was attempted. Returning to 48 connections makes that topology miss P5 under load; see [single-worker-recovery.md](single-worker-recovery.md). Reading the limit would not
tell how much of it the clients need.

Test, expected to fail: `ConnectionRangeTest`.
