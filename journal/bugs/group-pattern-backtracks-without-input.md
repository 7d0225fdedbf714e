# A request's group pattern could stop the position thread

Fixed. **Found by** a review after [fuzzing](../fuzzing.md).

**Symptom.** A pattern such as 40 times `(|)` and then `(?!)` ran without bound on the thread that mirrors positions.

**Cause.** `GroupSelector` counts the characters that a match reads, and this one reads none.

**First fix.** The match ran on another thread, for which the position thread waited 2 s. Java cannot cancel it, so it kept a core, and that worker refused all patterns until it ended.

**Failed attempts.** Counting probes in the pattern need a parser of Java's syntax. With transparent bounds, a lookaround calls `length()`, which can be counted; but a failure at the input's end or at an anchor calls nothing.

**Fix.** `GroupMatcher` uses RE2/J, whose time is linear, on the position thread. It checks its 2 s timeout between names, and refuses nested counted repetitions, which the compiler would expand.

**Cost.** Requests lose lookaround and backreferences, which is why RE2/J was rejected at first.

**The configuration file.** A filter has no safe answer after a timeout, and its patterns are documented as Java's. RE2/J alone would refuse common ones such as `(?!tmp).*`, and silently change the meaning of nested classes.
`NamePattern` therefore uses Java's matcher for a pattern with at most one repetition, and RE2/J for any other that means the same there. One that needs Java is refused if it repeats a group, or has over 20 groups and optional elements.
The thread with a 512 MiB stack is deleted. A stored filter with a refused pattern opens with unknown recent settings. A pattern that needs Java can still take polynomial time, with one factor per `*` or `+`.

**Test.** `GroupMatcherTest.answersPatternsThatMakeAMatcherBacktrack`, `NamePatternTest`, `CatalogCodecTest.opensAFilterWithAPatternThatIsNowRefused`.
