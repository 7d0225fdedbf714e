# A reset of an origin topic fails without the catalog

**Found by** an independent test of fixes, on 3912e1aa. It is a regression of ab8f0e8e. Fixed.

**Symptom.** `reset-offsets --topic orders --allow-active --execute` names no copy. At a site whose workers have never started, it exits with 1 after 30 s:
"Topic __sitemirror.catalog does not exist". fb9c3faa exits with 0.

**Cause.** `ResetOffsetsCommand.findCopies` always read the catalog.

**Fix.** It does so only if the catalog exists and a name has a dot, as every copy's has.

**Test.** `ResetOffsetsCommandTest`.
