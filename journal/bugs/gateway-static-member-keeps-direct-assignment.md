# A static member that moves behind a gateway misses the other origins

Open, and also in 0.3.0. **Found by** an independent model's test of the documented move with stock clients.

**Symptom.** A classic Java or librdkafka member with a `group.instance.id` was restarted at a gateway within its session timeout. It kept its one local partition, and received none of the other sites' 20 records in 60 s. KIP-848 members are not affected.

**Cause.** The coordinator gives a static member's successor the stored assignment without a rebalance. `MemberMetadata` converts that direct assignment and passes it on.

**No fix was tried.** The gateway could force a rebalance when an assignment lacks its trailer. **No test shows it**, because the simulated site has no coordinator with static members.
