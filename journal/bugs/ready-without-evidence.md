# `/ready` answered 200 for an empty copy, and without a broker

**Found by** an independent test.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| 200 for up to 0.5 s after a deleted copy was created again | The leader no longer counted it as missing, and no sink had reported it yet | The sinks' partitions must add up to those of the catalog | `MissingCopyStatusTest` |
| 200 for 11 to 16 s after the only broker froze | Idle copies and positions stay current without a broker | The group coordinator must have answered within 2 s. The answer now changes after 2.8 s. | `DarkSiteConfirmationTest` |
