# Positions pass a lost tail that nobody has reported

**Found by** `TranslationSimulationTest` and a review of [unseen-truncations.md](unseen-truncations.md). **Open.** Each case needs an origin that loses acknowledged records.

| Case | Effect | Why it stays |
|---|---|---|
| The copy is cut off from its origin, and the committing site never held the tail | The position passes the tail until the copy reconnects | The copy sees the same as after a clean leader change. Distrusting each unknown epoch would stop every clamped position of a backlog that spans a broker restart. |
| The group commits only at the origin | It passes the tail in every copy, as it does at the origin | The origin does not know how far the tail went, or whether the group read it. Holding the group there would repeat everything after each unclean election until retention ends. |
| The tail was written after the last sample and replaced before the commit | The position passes the replacement until the next commit | No fix is possible: a client that keeps its first leader epoch leaves the same log, samples and commit. |

Sending the start of every leader epoch with each commit would close the first two. It was not attempted: each leader change would give every position of the partition a new stored version, during the broker failure that positions must outlast.

**Tests.** Three cases of `OpenTranslationBugTest`, expected to fail.
