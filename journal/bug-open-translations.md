# Open translation bugs

Independent tests found these. None of the fixes below has been tried. `OpenTranslationBugTest` shows the first.

| Bug | Cause | Planned fix |
|---|---|---|
| A stale leader epoch holds a position back after a worker's restart | The verdict is only in memory | Store it with the position, and share epoch samples between workers |
| A consumer that runs while its copy is deleted skips records | It keeps its offset in memory | Keep the new copy empty until its groups have reset |
