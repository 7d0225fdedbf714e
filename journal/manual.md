# A short manual

The documents had 33 pages and 49,000 words, and mixed emergency steps with byte layouts and past runs. In a trial, three of the eight steps for a dark site were in no runbook,
and the known issues were 73 rows in internal terms.

| Option | Result |
|---|---|
| Compress the pages further | That is how they became hard to read: sentences had lost their subjects. Rejected. |
| A reference of the commands, generated from picocli | It would repeat `--help`, and every new option would have to regenerate it. The exit conditions became footers of `--help` instead. |
| A generated list of problems | The kinds are string constants in many classes, and each problem prints its own cause and fix. The manual only groups the kinds, by hand. |
| Leave out, and move each fact to its reader | Chosen. The manual has about 12,000 words. |

Formats and the reasons for mechanisms moved to `package-info.java`, testing to `testbed/README.md`, and old figures to [earlier-measurements.md](earlier-measurements.md).
Tuning constants that only restated the code were dropped; `5029e5a0` has the former pages. The known issues no longer name their tests, which the files in `bugs/` do.

The release no longer ships the journal, since no page links to it. `DocumentLinksTest` checks its links instead, and also the manual's anchors, which no test did.
