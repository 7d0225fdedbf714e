# `verify` named missing records in a copy that was compacted before its origin

**Found by** an independent test of the fixes to `verify`.

**Symptom and cause.** A response lists at most 120,000 records. With more superseded ones at the origin, the cut was a difference, and so was each key whose later record lay beyond it.

**Fix.** The comparison continues from the cut, in parts, because the origin reads the whole of each requested range.

**Test.** `CopyVerifierIT.acceptsACopyThatHasCompactedMoreRecordsThanOneResponseLists`

**Cost.** Up to 33 bytes on the link per record that the copy lacks.
