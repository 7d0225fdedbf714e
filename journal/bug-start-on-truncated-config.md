# A worker that starts on a partly written file exports what the rest excludes

Found by a review of the configuration reader. Only reloads waited for the writer. A file that is cut between two `exclude` items, or before `links`, is valid.

| Option | Outcome |
|---|---|
| Start, but export no new topic until the file has settled | Needs a flag in each component, and left groups and budgets open. |
| Recognize a renamed file by its change time | The clock's granularity makes it equal to the modification time. |
| **Wait before the start, unless the file ends with YAML's `...`** | One place for all settings. |

`ConfigFileWatcher` now decides this for starts and reloads. Test: `ConfigFileWatcherTest`.

Cost: a start within 10 s of a write waits for the remainder. A mounted ConfigMap is always new, so it needs the marker. The testbed backdates the file that it has written.
A writer that pauses for over 10 s cannot be told from one that has finished; renaming avoids that.

`ConfigFileWatcherTest.fileOfAPausedWriterIsNotComplete` is expected to fail. Java cannot tell whether another process has a file open, and the writer can be on another host or reopen it;
requiring the end marker would refuse every existing file.

A typographic dash in a character class, as in a pattern that was pasted from a document, also excluded too little. A topic pattern with a character outside ASCII is now refused (`TopicPatternsTest`, which failed before).
Any other typo gives a valid pattern for other names.
