# `verify` passed an absent or stuck copy

**Found by** a review of the code against the documents.

**Symptom.** "The copies match their origins" for a copy that was paused, blocked, empty or never created, had lost its tail, held only foreign records, or lacked a tombstone.

**Cause.** It listed the existing topics by name, and each range ended at the copy's last record. Any leading record without a header counted as adopted.

**Fix.** It notes the origins' ends, waits until the workers confirm that the flow is complete, and then compares up to those ends. The catalog supplies the copies and their adopted prefixes.
A key whose last value in the copy is absent or deleted at a compacted origin is checked in a second pass, because remembering every key of the copy would not be bounded.

The data alone cannot decide: a copy with `start: latest` or expired records is rightly empty. The workers alone cannot either: they do not notice a truncated idle copy. A request that lists
the origin's exports was not needed once [absent copies lag](uncopied-topic-reported-complete.md).

**Test.** `CopyVerifierIT`

**Cost.** One to ten seconds of waiting, exit code 1 during a backlog, and a second read of compacted partitions with deletions.

## A lost site's copies

**Found by** an independent model's test of the runbooks. `verify` exited with 0 while a replacement site had 605 of a lost site's 5,000 records, because it examined only the configured sites.
No origin is left to compare with, so it now says that, and exits with 1 while the workers report that they await a survivor's records or ACLs. The JSON has two new fields. Comparing with a survivor's copy was not built.

**Test.** `CompletenessWaiterTest.copiesOfALostSiteAreIncompleteWhileASurvivorHasMore`.
