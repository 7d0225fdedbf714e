# The gate refuses the further instances of a running group

Fixed. **Found by** an independent test of clients, in two forms.

**Symptom.** `/ready?group=` answered 503 with `active at target`, which `accept=` cannot name:

- With a dark source and a clamped position, from the start of the first instance until the end of the outage.
- With an idle partition, after any restart of a worker (`gate-blocks-running-group-after-takeover`).

**Cause.** An active group's translation counted as withheld unless it was exact and equal to the committed offset. A clamped one is not exact, and a takeover's marker raises an exact one.
Raised and diverged translations had the same mistake.

**Fix.** A translation is withheld only if a consumer would receive another record from it. Otherwise the group has the state that its first instance saw.
A clamped position remains `active at target` while its copy can advance, because a dead member would then keep it behind.

**Test.** Three cases of `StartGateTest`. The diverged form has none.

**Cost.** Two offset conversions per query for each active position that differs from its translation.
