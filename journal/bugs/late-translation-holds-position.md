# Five wrong results that the position simulation found

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 402081 | A rewind was lost | A member joined between a translation's records and its marker, and so fetched it. It was taken for one that had not, and its seek to an offset above the site's last commit counted as an advance. | Only members that have committed, or that precede a restart of the site, count as overwritten |
| 410180 | A position stayed at a rewind, and `failover` exited with 0 before 42 repeats | An abandoned transaction committed the rewind's first offset after the owner had confirmed a later one. That looked like a rewind whose stored cause was lost, which only the first import or `groups.max-overlap` explains. | After the first import, a lower translation has no unknown cause. A position that is still held is `inexact`. |
| 402775 and others | The other sites reported too low a checkpoint age | A site without stored state withheld its checkpoints until its first import, and reported them as sent | They hold its age, as unstored ones do. The fear that new sites would then wait for each other was wrong: an import is complete whatever its age. |
| 515415, 401018 | `positions` showed the wrong origin offset | After concurrent rewinds, the source had two current checkpoints, and the report took the first while the plan named none | It prefers the one that no other site has passed |
| 610247 with four history episodes | Six records of a former topic were skipped, and `failover` exited with 0 | The last commit before a recreation took the gaps of the furthest checkpoint, which was a deleted trial's | Deleted checkpoints count only if no other exists, as for every other commit |
