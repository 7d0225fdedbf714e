# A pattern with alternatives matched the wrong letter case

**Found by** an independent model's differential test of the [linear matcher](group-pattern-backtracks-without-input.md). In 0.3.0 it affected only the group patterns of queries.

**Symptom.** `P[0-9].*|[Pp]rivate.*` did not match `private-salaries`, so an excluded topic was copied.

**Cause.** RE2/J 1.8 factors a common first letter out of adjacent alternatives, and evidently ignores whether it matches both cases.

**Fix.** `LinearPatterns` starts each further alternative with an empty group, which is never factored. Sending such patterns to Java's matcher would have needed a list of the ways to write a letter in both cases.

**Test.** `NamePatternTest.keepsTheMeaningOfJavasSyntax`.
