# Open translation bugs

Independent tests found these. None of the fixes below has been tried. `OpenTranslationBugTest` shows the second.

| Bug | Cause | Planned fix |
|---|---|---|
| A commit at a rebuilt origin passes records that only copies hold | It carries no gaps | Let `OriginTranslator.addGroupGaps` inherit the previous checkpoint's gaps, and add one from a former topic ID |
| A stale leader epoch holds a position back after a worker's restart | The verdict is only in memory | Store it with the position, and share epoch samples between workers |
| Groups get no position after `__consumer_offsets` gains partitions | The state topics keep their size, and the count is read once | Add their partitions, drop stored groups of other shards, and restart a stalled worker whose count differs |
| A consumer that runs while its copy is deleted skips records | It keeps its offset in memory | Keep the new copy empty until its groups have reset |
