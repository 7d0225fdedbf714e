# Lag and checkpoint age were too low during a takeover

**Found by** the independent check of client histories (lag), and the position simulation (age).

**Symptom.** For one poll after a restart or rebalance in an outage, `status` showed a lag of 0 to 0.5 s instead of 15 to 45 s. After a prompt takeover, the age was up to 5 s too low.

| Cause | Fix |
|---|---|
| The site's figure was a maximum over the reports that happened to exist. | Each report lists the stored ages of the shards that it does not cover. A shard in every list counts with that age, and makes the backlog unknown. |
| A sink's summary of an earlier assignment counted as caught up. | It counts as pending, with an unknown backlog. |
| Before the stored times were read, lag started at 0. | It is unknown, and 2^53 - 1 in JSON. The first attempt used `null`, which jq and earlier commands treat as a small number. |
| A stored time under 5 s old was discarded. | It is always continued. |

**Tests.** `TakeoverStatusTest`.

**Cost.** Times are stored every 2 s, so the figures can be that much too high during a takeover, and while a site has workers of two releases.
One worker's metrics still start at 0 until it has read the stored times.
