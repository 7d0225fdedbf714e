# `reset-offsets` failed after 60 s if one partition had no later record

**Found by** an independent test of [the fix for lagging copies](reset-offsets-in-lagging-copy.md), which caused it.

**Cause.** That fix searches twice with one consumer. The first search pauses each finished partition, and `assign` keeps the pause.

**Fix.** Each search resumes its partitions.

**Test.** `TimestampSearchIT`

**Cost.** None.
