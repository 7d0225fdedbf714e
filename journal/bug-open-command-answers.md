# Open wrong answers of `failover` and `/ready`

`OpenVerdictBugsTest` and `OpenStatusBugsTest` show them.

| Bug | Why it is open |
|---|---|
| A consumer of plain `orders`, which has one origin, gets exit code 0 and reads nothing at the target. | A classic pattern consumer sends the same subscription to the brokers. Exit code 1 would fail every documented planned move of such a topic. Only a subscription that the operator states can decide it. |
| With a dark source, `/ready?group=` stays 503 for a group that is `diverged`, `would skip` or has no position. | Not attempted. A 200 would start a group that may skip, and a 4xx would end curl's retries also in a transient state. A parameter that names accepted states is untried. |
| `/ready` is 200 after a minority of partitions, or the only one, has stalled for 30 s. | Not attempted. [Readiness](readiness.md) has the reason for the rule. |
