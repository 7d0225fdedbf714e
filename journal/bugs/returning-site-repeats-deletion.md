# A returning site repeated a completed deletion

**Found by** an independent model's test of positions.

**Symptom.** Harbor went dark 57 s after `delete-group`. The groups started again at North. When Harbor returned, all sites deleted their new offsets, and the next start skipped 100 records.

**Cause.** Each site evicts an unused group after a minute without an outage, and notices an outage after 6 s. North and East forgot the deletion's generation, so the new run had generation 0.
Harbor still sent its own, which is how a new deletion arrives.

**Fix.** No delay can make all sites forget at once, so two rules no longer depend on one:

- A site that knows a group to be unused everywhere sends only that report, without facts or checkpoints. This also covers expired groups and deletions with Kafka's tools.
- The generation of `delete-group` is kept until the checkpoints' retention ends, so runs on both sides of a cut start in the same one. Such a group counts as new in every query.

A flag for completed deletions was rejected: a worker of 0.3.0 would ignore it, whereas it merges empty facts without effect.

**Cost.** A deleted group counts towards the size limits for 14 days instead of a minute, unless it is excluded. A worker of 0.3.0 still evicts and sends as before.

**Tests.** `UnusualGroupsTest.returningSiteDoesNotRepeatACompletedDeletion` and `runsOnBothSidesOfACutKeepTheirOffsetsAfterADeletion`.
