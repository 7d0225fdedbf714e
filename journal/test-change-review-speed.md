# Review of the tests that changed with the speed work

An independent model's review of every existing assertion, oracle, limit, seed and workload that was changed or deleted between babb9c97 and b975a311. The model wrote none of those changes.
No oracle was relaxed, and `testbed/` and `docs/guarantees.md` are unchanged. Changes that only add cases or follow a signature are omitted.

## Weaker

| Test | Change | Finding | Now |
|---|---|---|---|
| `PositionSimulationTest`, seeds 421 and 727 | Their pins were removed, because the draws changed. | Two open bugs had no test. | Restored: seed 2284, and a scripted case in `StaleEpochRestartTest` |
| `PositionSimulationTest`, seed 272 and history seed 180 | They passed, and are expected to fail. | Seed 180 is [a skip](bugs/raised-start-after-restored-origin.md), and 272 [a repeat](bugs/returning-consumer-restores-seed.md). Neither was documented, and neither is shown to be older than this work. | Documented. Seed 180 was later traced to a bug that 008ca2e8 has too, and passes again. |
| `CommitIsolationTest`, `TransactionTimeoutTest` | A dead worker's transaction may last 7 s instead of 2 s. | A deliberate [trade-off](bugs/transaction-timeout-fails-coordinator-writes.md). In a rotation the timeout is 24 s. | Kept. The known issue said 11 to 30 s, and says up to 16 or 34 s. |
| `CpuSamplerTest` | Deleted with its code | It covered steal time, which the [probe](worker-delay-probe.md) sees only through the queues. Such a worker no longer sheds beside a single peer. | Not replaced. It is a known issue. |
| `ResetCommandScopeTest`, forward resets | Their cases became expected failures. | Their fix caused a skip, and was [undone](bugs/forward-reset-keeps-former-topic.md). | Kept. The assertions are unchanged. |
| `SlowBrokerCreditTest`, live records | This new test got another workload, and its bound rose from 90% to 95% of the window. | Its former version passes at 3e792ef5. | Restored, beside the new one |

Both new seeds pass on 008ca2e8 with the changes to transactions and conversions, and fail once 95b75119 is added. Reverting only the order of two conditions in `GapFinder.isRaised` makes both pass again.
That order decides whether the log start is looked up, and so changes all later draws. Seed 272 has no fault, which points to the draws and not to a regression, but that is no proof for seed 180.
At least 1,000 history seeds from the range 200 to 1,699 ran without a violation on each of 008ca2e8 and e19f9aa5.

## As strict

| Test | Verdict |
|---|---|
| `SlowWorkerTest` | Rewritten for the probe. Each former case remains. The handover must take 15 s instead of 25, and the recovery 50 s instead of 240. The tolerated slowdown was cut from 8 s to 2 s, and is 8 s again. |
| `CommitIsolationTest`, IDs and markers | Three IDs take turns by design, so an unchanged claim shows that none was replaced. A count of translations replaces the count of markers, which now includes unused transactions. |
| The position simulation's `SimulatedGroupCoordinator` | It exempts only the workers' own standby group from its hooks. |
| `SlowBrokerTest` | Stricter. It keeps both cases, and adds four. |
| `TransactionSchedulerTest` | Its request counts follow the higher limit per broker, with the same assertions. |
| `ProduceQueueIT` | A first request has 6 batches instead of 13, because its size now follows the latency. The cases of the broker's limit are unchanged. |
| `RequestPlannerTest` | This new test got other latencies. Its first version passes at 3e792ef5. |
| `CompressionPolicyTest` | Its input is the link's idle time instead of the blocked time. Each rule keeps a case on both sides of its threshold. |
| `ThreeSiteFixture` | A killed worker's problem is cleared, as in a real process. |
