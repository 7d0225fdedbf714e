# A copy's loss froze groups that had read those records elsewhere

**Found by** reading the code while fixing [bugs/commit-without-syncs.md](commit-without-syncs.md).

**Symptom.** Retention overtook Harbor's backlog. A group that had read those records at the origin then moved to Harbor. East, which still held them, stayed at the origin's last checkpoint until its own retention removed them.

**Cause.** Every commit behind a loss carries it as a gap, and each checkpoint was limited by its own gaps alone.

**Fix.** `TranslationSelector` ignores a loss that another site's commit with the same rewinds has read. That commit already passes those records.

**Rejected.** Omitting the gap at the committing site: a commit that lacks a loss because its syncs were late would look the same.

**Test.** `RetentionLossMoveTest`.

**Remaining.** After a rewind, or if the group first started behind the loss, the gap still holds it. That repeats records and is reported as `diverged`.
