# One unplanned move after a topic's recreation was a conflict

**Found by** an independent test of topic life cycles.

**Symptom.** North was cut off before the group's first commit in its recreated topic had left. The group went on at East, on its translation. The result was a lasting `position_conflict`, and `failover` chose North's older offset.

**Cause.** The recreation had removed North's offset, so that commit counted as an independent start.

**Fix.** It continues the lineage of the site's checkpoint in the former topic.

The first commit after a reused group's seed also continues a lineage, that of the seed. Such a seed now has its own start ID. Otherwise a restart at the log end of a site that is cut off would move the real group forward.

**Rejected on paper.** Keeping the start ID after every removal, for the same reason.

**Tests.** `RestartWithoutOffsetTest`, whose four moves failed before.
