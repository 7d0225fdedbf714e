# Tiering configs blocked a copy's retention

**Found by.** An independent test with tiered brokers: a copy kept 30 days instead of 1.

**Cause.** Brokers reject a retention below the local retention that workers had set earlier. They also refuse to compact a tiered topic, so the copy of an origin that became compacted kept expiring records.

**Fix.** A local limit above the total one becomes -2, which means equal. A tiered copy keeps `delete` with unlimited retention when its origin becomes compacted.

**Test.** Three tests in `CopyConfigsTest`, which failed before.

**Cost.** None.
