# A request's group pattern could stop the position thread

Partly open. **Found by** a review after [fuzzing](fuzzing.md).

**Symptom.** A pattern such as 40 times `(|)` and then `(?!)` ran without bound on the thread that mirrors positions.

**Cause.** `GroupSelector` counts the characters that a match reads, and this one reads none.

**Fix.** `GroupMatcher` matches on another thread, and the position thread waits for at most 2 s. Until an abandoned match ends, that worker refuses all but plain group IDs, so at most one thread is lost.

Rejected: RE2/J, which lacks the lookaheads of the documented syntax; and inserting counting probes into the pattern, which needs a parser of that syntax and misses counted repeats of anchors.

**Open.** Java cannot cancel the abandoned match, which takes a core until it ends or the worker restarts. The patterns of the configuration file remain unbounded, because a filter has no safe answer after a timeout.

**Failed attempt.** With transparent bounds and without anchoring bounds, a lookaround calls `length()`, which the selector can count. That saw all 2^24 paths of the pattern above with 24 groups.
It saw only 8 calls for `billing`, 24 times `(|)` and `x`, and 2 for a pattern that ends in `^`: a failure at the input's end or at an anchor calls nothing.

**Test.** `GroupMatcherTest`, whose `matchThatBacktracksWithoutReadingEndsAtTheLimit` is expected to fail.

**Cost.** One thread per query with a pattern.
