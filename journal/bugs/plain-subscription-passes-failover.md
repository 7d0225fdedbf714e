# `failover` exits with 0 for a consumer of the plain topic

Open. **Found by** the [fifth independent check](../independent-promise-check.md#fifth-check).

**Symptom.** A consumer of plain `orders`, which has one origin, gets `ready` with unknown skips and a reminder. It reads nothing at the target.

**Why no verdict is right.** A client evaluates a classic pattern itself and sends the matching names. With one origin, the pattern consumer and the plain one send the same `JoinGroup` and the same commits.
Any function of what the brokers hold therefore gives both the same exit code, and the documented planned move requires 0 for the first (`GroupMovesIT.plannedMoveHasNoRepeats`).

| Option | Why it was not built |
|---|---|
| Exit with 1 unless the operator states the subscription | Every documented planned move of such a topic would fail until its script changes, and the statement could not be checked. |
| Create an empty `east.orders` at the source and watch the subscription | It creates topics that match applications' patterns, takes up to `metadata.max.age.ms`, and shows nothing for a stopped group. |

**Measured.** For a plain and a pattern consumer of librdkafka, the four records in `__consumer_offsets` differed only in the group ID, the member ID and timestamps.

**Failed attempt.** With exit code 1 for every unverified topic, `GroupMovesIT.plannedMoveHasNoRepeats`, which is the documented move of a pattern consumer, failed. The change was undone.
The command's first line now states the condition instead of an unqualified success.

An operator gets that evidence by creating `orders` at a second site. A script can require a `skipped_record_count` that is not `null`.

**Test.** `OpenVerdictBugsTest.unverifiedSubscriptionIsNoSuccess` is expected to fail.
