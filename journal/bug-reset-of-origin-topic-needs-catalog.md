# A reset of an origin topic fails without the catalog

**Found by** an independent test of fixes, on 3912e1aa. It is a regression of ab8f0e8e. Open. No fix was attempted.

**Symptom.** `reset-offsets --topic orders --allow-active --execute` names no copy. At a site whose workers have never started, it exits with 1 after 30 s:
"Topic __sitemirror.catalog does not exist". fb9c3faa exits with 0.

**Cause.** From reading the code: `ResetOffsetsCommand.findCopies` always reads the catalog, also for names without a dot, which cannot be copies.
`--allow-incomplete` omits that read, but the message does not say so.

**Test.** None.
