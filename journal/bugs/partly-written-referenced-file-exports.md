# A partly written `${file:}` value exported excluded topics

**Found by** an independent test of [the reload of referenced files](changed-secret-file-unreported.md), which had caused it. A script paused for 3 s while it rewrote the value of `topics.exclude`, and East received an excluded topic.

**Cause.** The configuration's end marker also counted for the files that it refers to, and their writers were not looked for.

**Fix.** A referenced file must have no visible writer, and no change that the worker saw within 10 s. Its age at a start does not count, because a mounted secret is new at each start.

**Tests.** `ConfigFileWatcherTest.endMarkerDoesNotCompleteAChangedReferencedFile` and `referencedFileOfAPausedWriterIsNotComplete`

**Cost.** One scan of `/proc` per referenced file at each start, and at each change that can export more.
