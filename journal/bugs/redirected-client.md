# A client that DNS redirects to another site skips records (unavoidable)

**Found by** an independent test of release a0effeb, in which a redirected consumer skipped 1,411 records.

**Cause.** The consumer keeps its offset in memory, and that offset belongs to another record at the new site.

**Why no fix is possible.** It fetches from the brokers without reading a committed offset, so the skip precedes anything that a worker can see or write. Equal offsets at all sites would prevent it,
but a broker assigns offsets itself, and a copy has other markers than its origin. The commit that follows equals that of a consumer which started at the translation and read those records.

**Test.** `RedirectedClientTest`, expected to fail.
