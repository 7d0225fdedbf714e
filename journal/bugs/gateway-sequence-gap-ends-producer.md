# A gap or an overtaking batch ends an idempotent producer

Open; one fix was tried and undone. **Found by** two independent tests: once in 72 switches, and with two gateways on both sides of a cut.

**Symptom.** At a switch, a Java producer's batch overtook one that was in flight at the former site, and the new site rejected the earlier one 141 times.
With gateways that served different sites behind one address, 9 of 10 librdkafka producers ended with `OUT_OF_ORDER_SEQUENCE_NUMBER`.

**Cause.** A broker accepts any first sequence number of an unknown ID, and none after a gap. The gateway changed the ID only per generation, and did not know whether a batch had a pending predecessor.

**The attempt,** in `e1c1baa8`. Clients retry their oldest batch first, so a batch that returns after an error has none (`SequenceGuard`). A moved producer's first batch gets one retriable error.
`OUT_OF_ORDER_SEQUENCE_NUMBER` becomes retriable too, and if the oldest batch gets it again, the gateway continues under the producer's next alias. Every gateway tries the aliases in the same order, so retries are still recognized.

| Rejected | Reason |
|---|---|
| A new ID per connection | Each retry after a reconnection would be stored twice. |
| `UNKNOWN_PRODUCER_ID`, so that the client raises its epoch | librdkafka ends if that batch was a retry. |
| Refuse all other batches while the oldest is in flight, also for a known ID | By reading, a full pipeline would then advance by one batch per two retries. |

**Why it was undone.** An independent model's test of it found two worse bugs.

- An idempotent KafkaJS producer lost acknowledged records at every switch. After the refusal of one partition, it partitions the whole request again and reuses the accepted sequence numbers.
- A gateway that resumed from a pause stored an old retry again under the next alias. `OUT_OF_ORDER_SEQUENCE_NUMBER` also means "stored long ago".

**Tests.** `ProduceHandlerTest` has both symptoms as expected failures. `movedProducersFirstRequestIsAcceptedWhole` fails with the guard.
A broker that refuses a nonzero first sequence in an empty partition, as announced for releases after 4.4, is not handled either.
