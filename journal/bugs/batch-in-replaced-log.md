# A batch can be appended to a log that was replaced within a second

Open; Kafka allows no fix. Found by reading the documents. A copy is recreated before Kafka 4.1, or its leader changes uncleanly and back, between a writer's check and its batch.
The batch lands too early, and is copied again after the gap, with `duplicate_records`.

A produce request has neither an expected offset nor a leader epoch, and no topic ID before 4.1. A broker without producer state accepts any sequence.
Checking before every batch only shortens the interval. `OpenSinkBugsTest.copiesOnceIfTheCopyIsReplacedBetweenTwoBatches` is expected to fail.
