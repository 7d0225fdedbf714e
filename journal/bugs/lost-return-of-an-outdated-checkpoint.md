# A discarded checkpoint was neither returned nor counted in the age

Position seed 663 violated `REPORTED_AGE`. It had passed at 267ba922; the commit that exposed it was not bisected.

| Time | Event |
|---|---|
| 45.9 s | `harbor` loses the tail of its state topic, and with it a rewind of `north` that its lineage had included. Some state remains, so it requests no return and withholds nothing. |
| 47.2 s | It exports origin offset 43 with the smaller lineage. `north` keeps its older checkpoint at 35, which supersedes that one, and counts the import as complete. |
| 47.2 s | `north` queues the return for one tick. `harbor` has not subscribed yet, so no export takes it. |
| 47.6 s | `harbor` subscribes, and gets a snapshot without its own checkpoint. |
| 48.7 s | Only the next commit causes another return. A stopped group would have stayed at 35. |

The importer now remembers a return until the sender's next current checkpoint. A snapshot includes it, and a discarded commit holds the age of its site. The age of its group, which `failover` reads, is held without a time limit; see `DiscardedCommitAgeTest`.

The hold ends after a minute, because it was not shown that every sender answers, for example one that has excluded the group meanwhile. An unlimited hold could keep a whole site's age growing. The cost is too low an age if the return cannot arrive within that minute; no test covers that timeout.
