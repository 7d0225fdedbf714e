# A commit in a copy waited forever for its conversion

Fixed. **Found by** seed 17675 of the position simulation at fb9c3faa. It was not run on real processes.

**Symptom.** A group's last commit never became a checkpoint. The checkpoint age of its whole shard kept rising, so `failover` of another group said `checkpoint pending` until its timeout.

**Cause.** A lost wake-up. The commit had a stale leader epoch, and waited for a lookup of the log end, which is delayed to share a request.
The offset syncs showed that end first. The lookup then found nothing to wait for, and ended without notifying anyone.

**Fix.** `LocalLog` notifies its listener in that case too.

**Cost.** None known.

**Test.** `LocalLogTest` failed before.
