# Starting workers can exceed a link's budget

**Found by** reading `LinkPacers` after one `chaos` run had reached 104.1% of 4 Mbit/s. That overrun was never reproduced. **Fixed.**

**Cause.** The members divide all reserves among themselves. Every starting or evicted worker took up to an eighth more, and the margin covers four eighths.

**Fix.** No constant share bounds the sum for any number of workers, so the number is bounded instead. A worker that is not a seed dials over a link only after it has joined, and until then
no other site knows its address. Starting seeds and evicted members know how many of their kind there can be, and take half of a member's share.

**Rejected.** No reserve at all for a non-member would be simpler, but a site whose brokers are down could then not answer another site's `status`.

**Not covered.** Starting seeds, evicted members and resumed workers share one margin, and a seed address that is an alias can reach any starting worker. An overrun would need most of a site's workers to be of two
of those kinds, and all to exhaust their reserves in one second, although starting and evicted workers have no shards.

**Cost.** A worker that is not a seed begins its handshakes one rebalance later. Beyond four seeds, a starting seed's reserve is up to half as large.

**Tests,** each seen failing: `RemoteSiteDiscoveryTest.workersThatAreNotSeedsUseALinkOnlyAsMembers`, and `ReserveSumTest` with 6 and 40 seeds or evicted workers (106% to 113% before).
They replace `budgetHoldsWithSixStartingWorkers`, which added up the reserves of workers that now open no connection.
