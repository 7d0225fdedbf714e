# A gap or an overtaking batch ends an idempotent producer

Fixed for Java and librdkafka, at the second attempt. **Found by** two independent tests: once in 72 switches, and with two gateways on both sides of a cut.

**Symptom.** At a switch, a Java producer's batch overtook one that was in flight at the former site, and the new site rejected the earlier one 141 times.
With gateways that served different sites behind one address, 9 of 10 librdkafka producers ended with `OUT_OF_ORDER_SEQUENCE_NUMBER`.
The overtaking later failed 3 of the 21 scenarios of `GatewayFaultsIT`. A producer's connection now waits for the former site's answers, which presumably gives the client the time to learn the new leader on another one.

**Cause.** A broker accepts any first sequence number of an unknown ID, and none after a gap. The gateway changed the ID only per generation, and did not know whether a batch had a pending predecessor.

**The first attempt,** in `e1c1baa8`. Clients retry their oldest batch first, so a batch that returns after an error has none (`SequenceGuard`). A moved producer's first batch gets one retriable error.
`OUT_OF_ORDER_SEQUENCE_NUMBER` becomes retriable too, and if the oldest batch gets it again, the gateway continues under the producer's next alias. Every gateway tries the aliases in the same order, so retries are still recognized.

| Rejected | Reason |
|---|---|
| A new ID per connection | Each retry after a reconnection would be stored twice. |
| `UNKNOWN_PRODUCER_ID`, so that the client raises its epoch | librdkafka ends if that batch was a retry. |
| Refuse all other batches while the oldest is in flight, also for a known ID | By reading, a full pipeline would then advance by one batch per two retries. |

**Why it was undone.** An independent model's test of it found two worse bugs.

- An idempotent KafkaJS producer lost acknowledged records at every switch. After the refusal of one partition, it partitions the whole request again and reuses the accepted sequence numbers.
- A gateway that resumed from a pause stored an old retry again under the next alias. `OUT_OF_ORDER_SEQUENCE_NUMBER` also means "stored long ago".

**Fix.** The same guard, with the cause of each of those removed.

- It applies only to clients that name Java or librdkafka in ApiVersions. Only librdkafka gets aliases, because Java raises its epoch at a gap.
- Before the next alias, the gateway asks the leader for the current one's last sequence number (DescribeProducers). A batch at or below that is a delayed retry, and gets the broker's error.

Delaying producers at the new site until the former site's connections have closed was rejected: it adds over 2 s to each planned switch, and depends on when each gateway learns of the switch.

**Tests.** `ProduceHandlerTest`, in which `movedProducersFirstRequestIsAcceptedWhole` and `delayedRetryIsNotStoredAgain` cover the two regressions, and the scenarios with a silent site in `GatewayFaultsIT`.

**Cost.** After a switch or a gateway's restart, a producer's first batch in each partition is retried once, which counts against its `retries`. librdkafka no longer ends if an unclean election loses its acknowledged records, because that is a gap too.
A gateway of release 0.3.0 knows no aliases, and answers such a producer as before.

**Still open.** Other clients get the broker's error at a gap. A broker that refuses a nonzero first sequence in an empty partition, as announced for releases after 4.4, is not handled: Java should raise its epoch, and librdkafka would end.
