# An exception after an append's unknown outcome ended the worker

**Found by** a code review. It was not seen in a running worker.

**Cause.** `FencedLog.onOutcomeUnknown` ran outside the partition's fault boundary, unlike the other two outcomes.

**Fix.** It runs inside, so the exception stops only that partition. There is no cost.

**Test.** `SinkFaultTest.exceptionAfterAnUnknownOutcomeDoesNotEndTheWorker`
