# A refilled copy compacted a former topic that was never compacted

Fixed. **Found by** an independent test of records.

**Symptom.** A topic with `cleanup.policy=delete` was recreated as a compacted one. East's copy was deleted and refilled from Harbor, and its cleaner removed nine of the ten former records.

**Cause.** Kept limits came only from the catalog's previous origin topic. A new copy has none, and a copy that was cut off can miss a whole topic.

**Fix.** A peer whose offset maps show a former topic lists its kept limits in [`FormerTopics`](former-partitions-never-copied.md). Every copy keeps those that exceed its origin's, unless an override sets them. A copy that keeps the policy `delete` no longer tells peers that it compacts.

**Rejected.** Listing all kept limits. A retention that an operator has raised at one site would fill the other sites' disks.

**Cost.** A refill no longer resets a former topic's limits; an override does. If the peer's list arrives after the copy's creation, the limits follow a cycle later, within the 27 s for which a new copy compacts nothing.

**Tests.** `CopyProtectionIT.copyKeepsWhatItsPeerKeeps`, `RelayedTopicsTest`.
