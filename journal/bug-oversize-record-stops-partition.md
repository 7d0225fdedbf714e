# A record above 1/32 of the heap stops its partition

Open; no fix was attempted. Found by the tests of unusual batches. The partition is reported with the offset and the remedy, and no record is skipped.

The target must receive a record in one produce request, so streaming it through the origin's worker would not remove the limit. A skip would lose it.
`BatchDecoderFuzzTest.decodesARecordAboveTheLimitThatItsBrokerAccepts` is expected to fail.
