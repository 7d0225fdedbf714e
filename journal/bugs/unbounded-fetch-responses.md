# Large batches from many brokers could exhaust the heap

**Found by** reading the journal.

**Symptom.** Not reproduced on brokers. In a backlog, 40 brokers can each answer two fetches at once with a batch of `max.message.bytes`: 4 GB for 50 MiB.

**Cause.** A broker exceeds a fetch's size limit for the first batch, and the selector allocated every response as soon as its length arrived.

**Fix.** `ResponseMemoryPool` refuses a large response while 1/8 of the heap is being received, and Kafka's selector then stops reading that connection.
Admitting fetches by their worst case was rejected: it would serialize a backlog of small records in any topic that allows large ones.

**Test.** `ResponseMemoryTest`, on loopback sockets

**Cost.** A response that waits counts towards its request's timeout, and is fetched again after it. Not measured.
