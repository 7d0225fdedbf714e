# A stateful Streams application passed the gate without its state

**Found by** an independent model's test of stock clients.

**Symptom.** The application counted 100 records at North. After North was declared lost, or after `reset-offsets` at East, East's gate answered 200, and the application counted from an empty store.

**Cause.** The stored trait applied only while a site was unreachable or had an internal topic, and a removed or rebuilt site is neither. Any commit at the target, also an operator's, counted as a run there.

**Fix.** The trait also applies while any checkpoint has the metadata of Kafka Streams. Once another site has commits, only such a commit at the target shows a run there.

**Cost.** An application that has dropped its stores needs `stateless: true`. One that has moved and is then reset needs `accept=stateful_streams` for its next start.

**Tests.** `FailoverEvidenceTest.streamsApplicationStaysStatefulAfterItsSiteIsRemoved` and `resetAtTheTargetIsNoRunOfAStreamsApplicationThere`.
