# The checkpoint age omitted the repeats of a false rewind

Partly fixed. **Found by** an independent model's history check.

**Symptom.** A late commit counted as a rewind, and lowered a group from 474 to 415. `status` gave a checkpoint age of 8.1 s, although the commit at that position was 32.2 s old.

**Cause.** The age measures how long a commit takes to arrive. A rewind lowers commits that have arrived, and no site knows when the group first processed those records.

**Fix.** A group in the state `rewound` has an unknown age in `failover`, `audit` and `status --groups`. While a site reports `position_rewound`, the overall age of `audit` is unknown,
and the tables of `status` say for how many groups their age does not hold.

**What remains.** The metric, the JSON of `status` and `positions` still give the time of arrival; the first two have the count of `position_rewound` beside it. Raising the site's figure was rejected:
an intended rewind [looks the same](ambiguous-histories.md), and would fail `/ready` for all groups until its replay ends.

**Cost.** `audit` has no overall age during an intended replay either.

**Tests.** `FailoverScenarioTest.countsTheRepeatsThatAnOldConsumersLateCommitCauses`, `AuditTest.checkpointAgeIsUnknownWhileAGroupIsRewound`, `OverviewTest.checkpointAgeOfAFlowExcludesRewoundGroups`.
