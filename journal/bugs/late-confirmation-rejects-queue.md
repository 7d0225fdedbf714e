# One late confirmation rejected all batches for its broker

**Found by** a test that wrote to 30,000 partitions at once, on saturated cores.

**Symptom.** Up to 29,000 partitions of one worker were `partition_blocked`, and the copies needed 65 s.

**Cause.** A broker must confirm a log's end at most 4 s before a batch is sent. When a busy thread missed that, the request failed like one to a dead broker, which rejects every queued batch.
Each of those partitions then read its log again, and that load delayed the next confirmation.

**Fix.** If the broker has answered, only the batches of that request fail. The queued ones get their own confirmation as before.

**Cost.** None.

**Test.** `ProduceQueueIT.expiredConfirmationFailsOnlyItsOwnRequest`
