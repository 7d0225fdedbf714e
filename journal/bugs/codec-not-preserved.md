# Merged batches changed their codec

**Found by** an independent test of record copying.

**Symptom.** 60 of 90 records changed their codec.

**Cause.** `RecordSelection` merged queued blocks under the first codec other than `none`.

**Fix.** A batch ends where the codec changes.

**Test.** `RecordSelectionTest.endsTheBatchWhereTheCodecChanges`

**Failed attempt.** At first the rule had no exception. An independent test with two producers of 750 records/s, one with lz4, left a copy 27,896 records behind after 40 s, and growing:
a partition has one append in flight, and a request one batch per partition. A backlog of 200 boundaries, or of 8 in a full batch, is now merged as before
(`RecordQueueTest.mergesBatchesOnlyIfTheirBoundariesFormABacklog`).

**A finite backlog** was measured again without merging, once each: 3,000 changes in one partition of a single broker took 4.0 s instead of 0.5 s. That time grows with the changes, so merging only when a partition
fails to catch up would keep the codecs, but delay each recovery without a bound. That rule was not built.

**Cost and limits.** Records in such a backlog change their codec. The alternative ends in loss by retention. Several appends in flight were not attempted, because they would only raise the threshold.
A batch has one codec, and a request one batch per partition. Order needs a single connection, whose requests a broker handles one at a time, whereas the origin takes batches from many connections at once.
An origin can therefore change codecs faster than any ordered writer can follow.

`RecordQueueTest.backlogKeepsTheCodecOfItsFirstRecord` is expected to fail.
