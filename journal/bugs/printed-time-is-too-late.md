# `audit` named too late a time until which records had arrived

**Found by** an independent model's trial of the runbook.

**Symptom.** East lacked 528 records that were acknowledged before the printed time. A newly opened status page also showed a cached assessment as "now".

**Cause.** The lag was subtracted from the time of printing, so the duration of the assessment was added. `status`, `switch` and the page used the same function.

**Fix.** `Formats.formatTimeBefore` takes the time at which the age was requested, and an `Audit` carries that time. The groups' heading names it, and the page shows the age of the assessment above the groups.

**Test.** `AuditTest.printedTimesAreThoseOfTheAssessment`.
