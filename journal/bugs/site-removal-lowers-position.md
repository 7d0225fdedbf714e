# Removing a site lowered a group at the others

**Found by** an independent test of the operator's tools, and by a test of record fixes.

**Symptom.** A group reached 900 at Harbor, which was then removed. East fell from 900 to 100, the last commit of a site without a worker. A first commit on a clamped offset had the same effect, and so had a cleanup at the former site.

**Cause.** Any commit outranks a retired checkpoint, also one that the retired checkpoint has passed.

**Fix.** A site with a translation exports the retired position as its own if the winning commit has the same lineage and is behind it (`RetiredProgress`). A deletion that resets the group has another lineage.

**Wrong guess.** A passive commit sufficed for a cleanup. After a removal it was retired in turn, and a site that had never received the removed site's checkpoint fell back.

**Tests.** The last three of `CheckpointUpdateTest`.
