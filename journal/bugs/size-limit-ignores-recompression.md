# A copy's size limit ignored recompression

**Superseded.** Copies now [follow their origin's log start](../copy-retention.md), which closed this bug and removed the code and tests named below.

**Found by.** The independent test of records. A copy deleted 141 of the 400 similar 520 KB documents that its origin retained.

**Cause.** The growth factor modelled only the origin header and ended at 8. Large origin batches can compress far better than the copy's batches of 1 MB.

**Fix.** The origin exports its stored bytes per offset, and the factor covers the highest ratio among partitions. One mean per topic was rejected, because partitions with different record sizes distort it. While the origin's sizes are unknown the factor does not fall. The 256 MiB for unmeasured growth now also apply above the factor 8.

**Bursts.** Five million small records within 30 s, as in a backlog, outgrew those 256 MiB. Both leaders now poll the end offsets of size-limited topics in each cycle, and measure again after each million offsets of a partition
(`TopicReconciliationIT.measuresRecordSizesAgainAfterABurst`). That costs one `ListOffsets` per broker and cycle.

**Remaining.** Growth of 256 MiB within a few cycles of 1 to 3 s, while the leader cannot alter configs, or by the recompression of fewer records within 30 s. Trimming an unlimited copy by `DeleteRecords` would close that, but needs an ACL that deployments lack. A fixed factor cannot, because recompression has no upper bound, and 8 would already octuple the disks for ordinary records. `CopyConfigsTest.sizeLimitCoversABurstOfSmallRecordsBeforeTheNextMeasurement` is expected to fail.

**Test.** `TopicReconciliationIT.scalesTheSizeLimitByTheMeasuredGrowthOfRecords`, which fails if the ratio is ignored; `CopyConfigsTest.recognizesTheSizeLimitThatThePreviousReleaseDerived` for the upgrade.

**Cost.** Up to 256 MiB more per size-limited partition, and one `DescribeLogDirs` per broker every 30 s at the origin.
