# After a switch, a deleted position raises no exception

Open, and also in 0.3.0. **Found by** an independent model's test of the gateway with Java and librdkafka clients.

**Symptom.** A stopped group had committed 10 of 60 records, which the origin and the copies then deleted. After `switch --force`, it started at the log start with `auto.offset.reset=none`, and got no error. Without the switch it gets `OffsetOutOfRangeException`.

**Cause.** Workers raise a translation to the copy's log start. `StartResolver` numbers that raised offset, and uses a checkpoint only if it is higher.

**No fix was tried, and no test shows it.**
