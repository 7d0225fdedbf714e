# The start gate waited for a state that could not end

**Found by** a review of the code against the documents.

**Symptom.** With a dark source, `/ready?group=` stayed 503 for a group that was `diverged`, `would skip`, in a conflict or without a position. The documented gate retried for 200 s and failed, and no request could pass it.

**Cause.** One status code served both states that end by themselves and states that need a decision.

**Fix.** While a site is unreachable, those states give 409, which `curl` does not retry, and the body names the `accept=` value that gives 200. A 200 by default was rejected, because the group may skip records.

**Test.** `HttpEndpointsIT.startGateDoesNotWaitForAStateThatLastsWhileTheSourceIsDark`. It replaces an expected failure that asked for the 200.

**Cost.** A group that is in a conflict or has no position yet also gets 409 while another site is only replacing a worker. The gate then has to be run again.
