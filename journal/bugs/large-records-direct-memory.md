# Large records exhausted direct memory

**Found by** an independent stress test.

**Symptom.** Six records of 50 MiB ended all workers of two sites.

**Cause.** Direct memory was limited to 256 MiB, whereas the record limit follows the heap.

**Fix.** The option is removed, so the limit is the heap size. Heap buffers were not tried: the JDK copies them to direct ones for each socket call.

**Test.** `DirectMemoryLimitTest`

**Cost and limits.** With such records, a worker can use more memory outside the heap.
