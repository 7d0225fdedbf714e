# After a switch, an `assign()` consumer misses the last partition

Fixed. **Found by** an independent test of the gateway, and by an independent model's history check.

**Symptom.** A consumer assigned all of `partitionsFor("orders")` before the topic existed at East. After a switch it never received East's last partition, and got no error.

**Cause.** Metadata ended at the highest existing index, so the last partition had no placeholders for later slots.

**Fix.** Consumers are shown every slot of every partition, including the free slots that an added site takes.

**Test.** `ClientSessionTest.metadataListsEverySlotOfTheLastPartitionOnlyToConsumers`.

**Cost.** Up to six more placeholders per topic. A classic group rebalances when it sees the new count.
