# Committed records were missing from their origin after a site's restart

In [the 30-minute outage on 120 brokers](../time-breakdown.md), North's own log lacked 16 acknowledged records of one transactional producer after all of its brokers had been killed.

**Cause.** A bug of Kafka, KAFKA-20734. Its metadata cache answers for a partition without a leader as for a deleted one, so the transaction coordinator skips that partition's marker and completes the transaction.
The records stay in an open transaction, and take the outcome of the producer's next marker in that partition. The load aborts every eleventh transaction.
By the source, 4.3.0 to 4.3.2 and 4.4.0 have the bug; 4.2.2 and the release candidates of 4.4.1 do not.

| Experiment with stock clients, and no worker | Kafka 4.4.0 | Kafka 4.2.2 |
|---|---|---|
| Four brokers and 12 transactional producers; all brokers killed 12 times | 3 of 24,660 committed records are aborted. Their two partitions have no commit marker. | Not run |
| Write a record, stop its partition's only broker, commit, start the broker, and abort the next transaction | The record is aborted | The record is committed |

**Wrong guesses.** That the load acknowledged too early; that an unclean recovery had truncated the log; that a repeated abort marker had arrived late. The records were present at `read_uncommitted`, and the log had one marker too few.

**Consequence.** A copy follows its origin, so workers cannot repair this. No request returns a broker's patch version, so `check` cannot refuse it. Runs on separate machines that restart a site use `start-host --broker-version 4.2.2`.
The tests stay on 4.4.0, because workers must tolerate a skipped marker of their own.
