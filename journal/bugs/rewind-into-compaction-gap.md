# A rewind into an old compaction gap is early

**Found by** a review of the documented limits. **Open; no fix is possible with bounded storage.**

**Symptom.** A group is rewound to an offset of a compacted copy whose neighbouring records are gone and whose ranges the archive has evicted. The other sites get the start of that gap, as `inexact`.

**Cause.** Compaction has removed the headers. A transactional origin adds one range per transaction, so an exact map grows without bound while the copy does not.

**Why it stays.** Any later offset of the gap could pass a record that another site has not compacted yet.

**Test.** `CompactedCopyTranslationTest.rewindBeyondTheBudgetRepeatsNoRecord`, expected to fail.
