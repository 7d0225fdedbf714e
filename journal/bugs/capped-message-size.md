# A policy that caps max.message.bytes prevented a copy

**Found by.** An independent test: with a cap of 8 MiB at all sites and a topic at that cap, 0 of 10 small records were copied.

**Cause.** The copy always asked for 9/8 of its origin's limit.

**Fix.** If the brokers reject that config, the copy gets its origin's value. A record that then does not fit with its origin header blocks only its partition, and is reported.

**Test.** `TopicReconciliationIT.createsACopyWithoutHeadroomIfAPolicyLimitsTheBatchSize`, which fails without the fallback.

**Cost.** None.

**What remains.** The origin header adds up to 49 bytes, and a record cannot be split. Without the header, a takeover could not tell that it was copied.
`OpenSinkBugsTest.copiesARecordThatFitsItsOriginUnderTheSameCap` is expected to fail.
