# The benchmark's maximum age omitted unclamped values

Found by comparing two fields of one full-load run: `checkpoint_age_max_s` was 18.2 s, and the verdict of P5 named 20.8 s.

The checker judged how long a clamped position's unclamped value took to be stored, but passed that age to no measurement window, to keep the
figures comparable with MirrorMaker 2's. ae4422d records it in the maximum. The percentiles still describe translated positions only.

The two figures can still differ: the verdict covers the warm-up, and deducts broker failovers.

`PositionPromisesTest.reportedMaximumIncludesTheAgeOfAnUnclampedValue` shows it. The fix costs nothing, but earlier maxima can be too low.
