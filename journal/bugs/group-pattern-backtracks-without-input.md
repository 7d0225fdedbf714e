# A request's group pattern could stop the position thread

Closed for requests. **Found by** a review after [fuzzing](../fuzzing.md).

**Symptom.** A pattern such as 40 times `(|)` and then `(?!)` ran without bound on the thread that mirrors positions.

**Cause.** `GroupSelector` counts the characters that a match reads, and this one reads none.

**First fix.** The match ran on another thread, for which the position thread waited 2 s. Java cannot cancel it, so it kept a core, and that worker refused all patterns until it ended.

**Failed attempts.** Counting probes in the pattern need a parser of Java's syntax. With transparent bounds, a lookaround calls `length()`, which can be counted; but a failure at the input's end or at an anchor calls nothing.

**Fix.** `GroupMatcher` uses RE2/J, whose time is linear, on the position thread. It checks its 2 s timeout between names, and refuses nested counted repetitions, which the compiler would expand.

**Cost.** Requests lose lookaround and backreferences, which is why RE2/J was rejected at first.

**Open.** The patterns of the configuration file keep Java's syntax and remain unbounded, because a filter has no safe answer after a timeout.

**Test.** `GroupMatcherTest.answersPatternsThatMakeAMatcherBacktrack`.
