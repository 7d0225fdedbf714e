# A deleted topic kept its former readers in `copy behind`

**Found by** the independent tests of commands, positions and clients, and by CI: `GroupMovesIT` failed when another test deleted a topic in which its group had a seed.

**Symptom.** After a topic was deleted, `failover` waited for its whole timeout, and `/ready?group=` stayed 503 at every site.

**Cause.** Every position without a local partition counted as a topic that would arrive. Checkpoints outlive their topic, because a copy can be created again.

**Fix.** Each other site lists the group's topics that their origin still exports, with the origin's partition count. The command awaits a missing partition only if some site
lists it, its origin does not answer, or a site runs an earlier release. A position that is clamped in the copy of a deleted topic follows the same rule. If the source's copy
has records that the group has yet to read and the target lacks, the state is `would skip`.

The opposite mistake was beside it: any dark site ended the wait for all copies. The command now waits for those of a live origin.

| Not chosen | Reason |
|---|---|
| Retire the checkpoints of a deleted topic | A site cannot tell a deleted topic from a copy that it has yet to create while the origin is unreachable. |
| Let the origin list its deleted topics | It forgets a retired position after 7 days, and the other sites do not. |

**Tests.** The first five of `FailoverEvidenceTest`.

**Cost.** A group's summary grows by its topic names. The wait remains until all sites are upgraded.
