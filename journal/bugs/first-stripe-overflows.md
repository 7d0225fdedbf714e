# A large record never crossed a slow link

**Found by** an attempt to raise the [limit on records](oversize-record-stops-partition.md).

**Symptom.** Of six records of 95 MiB, two to four reached Harbor. The link stayed busy, and the only problem was `copy_lagging`.

**Cause.** The source starts a job of up to 2 MiB whenever any socket of the connection is writable. Once that socket was full, the job's other frames all went to the first socket.
Its queue passed 64 MiB, which closes the connection, and the record started again. Normally only the credit window bounds that queue, and a single record can exceed the window.

**Wrong guess.** That the sink discarded the record as stalled. Logging the cause of each closed socket showed the overflow.

**Fix.** The rest of a job stays on the socket that admitted it.

**Test.** `StripedServerConnectionTest`. With `-Xmx4g`, all six records now arrive, against five before (one run each). The effect on throughput is unmeasured.
