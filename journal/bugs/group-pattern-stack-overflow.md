# One long group ID ended every worker of a site

**Found by.** The independent stress test: with `(\w|-)+-test` in `groups.exclude`, one commit with an ID of 3,000 characters caused a crash loop.

**Cause.** `java.util.regex` recurses for each repetition of a group.

**Fix.** `NamePattern` repeats an overflowing match on a thread with a 512 MiB stack, so every configured pattern gets its exact answer. RE2/J was rejected, because the documented syntax is Java's.

**Remaining.** The time that a configured pattern spends backtracking is unbounded.

**Test.** `NamePatternTest`.

**Cost.** One thread per match that overflows.
`NamePatternTest.refusesLookaroundWithManyRepetitions` is expected to fail.
