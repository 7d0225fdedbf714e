# A worker that starts on a partly written file exports what the rest excludes

Found by a review of the configuration reader. Only reloads waited for the writer. A file that is cut between two `exclude` items, or before `links`, is valid.

| Option | Outcome |
|---|---|
| Start, but export no new topic until the file has settled | Needs a flag in each component, and left groups and budgets open. |
| Recognize a renamed file by its change time | The clock's granularity makes it equal to the modification time. |
| **Wait before the start, unless the file ends with YAML's `...`** | One place for all settings. |

`ConfigFileWatcher` now decides this for starts and reloads. Test: `ConfigFileWatcherTest`.

Cost: a start within 10 s of a write waits for the remainder. A mounted ConfigMap is always new, so it needs the marker. The testbed backdates the file that it has written.

**A paused writer.** "Java cannot tell whether another process has a file open" was a wrong guess: Linux shows that in `/proc`. A settled file now also waits while a visible process
has it open for writing, and the log names that process (`fileOfAPausedWriterIsNotComplete`). That costs one scan of `/proc` per start or change, and a program that keeps the finished file open must end it with the marker.

**What no worker can know.** A script can close the file and append the rest later, or write from another host. Until it does, the file's bytes, times and descriptors are those of
a finished file with fewer exclusions, which must apply. Only a required end marker separates them, and that would refuse every existing file. `fileOfAWriterThatReopensItIsNotComplete` is expected to fail.

A typographic dash in a character class, as in a pattern that was pasted from a document, also excluded too little. A topic pattern with a character outside ASCII is now refused (`TopicPatternsTest`, which failed before).
Any other typo gives a valid pattern for other names.

**A required marker, tried and undone.** `111f08aa` applied a reload that exports more only if the file ended with the marker or had been replaced by renaming, and reported any other.
That closed the common case. It also broke programs that follow the documents of `023d4171`: a regression reproduction that changes an exclusion in place, and waits 14 s, never got its topic.
I had searched only the scripts for such writers, and missed those in Java. Holding back only a file that has fewer lines would pass them, but is another guess.

**A marker only where the end is missing (chosen).** A pause can only withhold a suffix. `ConfigTruncation` follows the last entry of each open YAML block, and refuses a change in place if the file in effect has an entry there
that the new one lacks. Replacing an entry, or removing one from a list that a bracket or a later key has closed, needs no marker. `appliesNoPrefixOfItsFileThatExportsMore` tries every prefix of a file.

Two cases remain, because their bytes and writes equal those of a complete file that `023d4171` accepts: a pause before a restriction that the file in effect does not have either, and a start of all of a site's workers.
A single worker that starts on a truncated file gets no shards while others run with the complete one.
