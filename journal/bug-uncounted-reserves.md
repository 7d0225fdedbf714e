# Starting workers can exceed a link's budget

Open; no fix was attempted. Found by reading `LinkPacers` after one `chaos` run had reached 104.1% of 4 Mbit/s.

A worker needs a reserve to request its first lease, before its peers know of it. It takes an eighth of the site's reserves, or its share by the number of seed
addresses if that is smaller. The margin covers four such workers. `ReserveSumTest` adds up the rates that leases and reserves permit, with four and with six.
An overrun needs a backlog that uses all leases, and starting workers that all use their reserves in the same second.

No constant share bounds the sum for every number of workers. A fix needs a configured maximum, which listing every worker in `sites.<site>.workers` already
provides, or a worker that sends nothing over the link until it is a member.
