# A gateway was ready although its site had no worker

**Found by** an independent model's history check, in 4 of 4 runs.

**Symptom.** New consumers got no records, while `/ready` answered 200.

**Cause.** Readiness considered only the brokers.

**Fix.** It also requires a worker that has answered on an open connection. The gateway keeps serving meanwhile, because producers need no worker.

**Test.** `GatewayIT.gatewayIsNotReadyWhileItsSiteHasNoWorker`.
