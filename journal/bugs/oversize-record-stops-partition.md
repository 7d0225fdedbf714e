# A record above 1/32 of the heap stops its partition

Open. Found by the tests of unusual batches. The partition is reported with the offset and the remedy, and no record is skipped.

The target must receive a record in one produce request, so streaming it through the origin's worker would not remove the limit. A skip would lose it.
**Attempt.** With a limit of 1/20, twelve records of 95 MiB ended no worker, but [overflowed a socket's queue](first-stripe-overflows.md). The limit stays: that run had few connections, each of which can hold such a record,
an exhausted heap stops every partition, and a compressed record can exceed any ratio.
`BatchDecoderFuzzTest.decodesARecordAboveTheLimitThatItsBrokerAccepts` is expected to fail.
