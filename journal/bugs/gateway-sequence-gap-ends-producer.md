# A gap or an overtaking batch ends an idempotent producer

Fixed. **Found by** two independent tests: once in 72 switches, and with two gateways on both sides of a cut.

**Symptom.** At a switch, a Java producer's batch overtook one that was in flight at the former site, and the new site rejected the earlier one 141 times.
With gateways that served different sites behind one address, 9 of 10 librdkafka producers ended with `OUT_OF_ORDER_SEQUENCE_NUMBER`.

**Cause.** A broker accepts any first sequence number of an unknown ID, and none after a gap. The gateway changed the ID only per generation, and did not know whether a batch had a pending predecessor.

**Fix.** Clients retry their oldest batch first, so a batch that returns after an error has none (`SequenceGuard`). A moved producer's first batch gets one retriable error.
`OUT_OF_ORDER_SEQUENCE_NUMBER` becomes retriable too, and if the oldest batch gets it again, the gateway continues under the producer's next alias. Every gateway tries the aliases in the same order, so retries are still recognized.

| Rejected | Reason |
|---|---|
| A new ID per connection | Each retry after a reconnection would be stored twice. |
| `UNKNOWN_PRODUCER_ID`, so that the client raises its epoch | librdkafka ends if that batch was a retry. |
| Refuse all other batches while the oldest is in flight, also for a known ID | By reading, a full pipeline would then advance by one batch per two retries. |

**Test.** `ProduceHandlerTest`.

**Cost.** One retry, 100 ms by default, per producer, partition and gateway after a move, and one round trip per earlier gap. After 255 gaps in one generation, the client gets the error.
A gap from an unclean election is passed in the same way, so librdkafka no longer ends on it. A broker that refuses a nonzero first sequence in an empty partition, as announced for releases after 4.4, is not handled.
