# `chaos` with old timestamps reports duplicates at the origins

    bin/sitemirror chaos --scale 0.02 --compacted --timestamp-age 48h --faults 10 --seed 1 --kinds kill-worker,pause-worker,dark-site

These ran on 20 cores of a shared, overloaded machine, so the ages are no measurements.

| Build | Load average | Duplicates at the origins | In the copies | Lost at the origins | Missing in the copies | Oldest checkpoint |
|---|---|---|---|---|---|---|
| c47f38c | about 160 | 755 | 3,008 | 9 | 8 | 73.0 s |
| c47f38c | about 70 | 10 | 40 | 0 | 0 | 17.4 s |
| a6ff76c | about 75 | 12 | 46 | 0 | 0 | 14.7 s |

The first run also had 11 reordered records and 6 skips. The two skips and two missing records that it printed are of a write that its origin had lost.

The checker reports a duplicate at its origin as `RECORD_RETURNED_TO_ORIGIN`. Each appears about four times in the copies: at two sites and two isolation levels.
The probable cause is that brokers expire the state of the load's own producers, whose timestamps are older than `producer.id.expiration.ms`, and then accept a retry.
That was not verified record by record. With that expiration at 7 days, one broker per site and six worker faults, c47f38c held every promise.
