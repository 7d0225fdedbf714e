# Reading the configuration file

**Problem.** An unknown key must fail with its line and a suggestion, secrets must never reach a log, and the reference
must come from the code.

| Option | Result |
|---|---|
| Jackson YAML into records | The starting design; not built. A record's creator runs after its whole mapping is parsed, so a validation error would carry the position of the mapping's end, and a tree (`JsonNode`) has no positions at all. |
| SnakeYAML's node graph and a binder over record components | Chosen. Each node keeps its line. One `@Setting` annotation gives the default, the "missing key" text and the reference row. |

**Secrets.** The file is identical at every site, but North has no copy of East's password. Placeholders in Kafka
properties are therefore expanded for the local site only. SnakeYAML's messages quote the offending line, which can be a
password with an unbalanced quote, so only its problem text and position are shown.

**Wrong guess.** `password:secret` (no space) parses as a key without a value, and "unknown key" would print it. The first
guard refused every key with a colon. That broke `address-map`, whose keys are `HOST:PORT`; no test covered it until the
testbed failed to start. The guard now applies only to keys without a value.

**Typed files.** Of 19 rewritten forms of the example (CRLF, byte-order mark, indentation, and others), 17 give the same
configuration. The other two, an empty file and one inside a Markdown fence, are refused with the cause.

**Reloading.** A worker reloads when two polls 400 ms apart see the same new size and modification time, because a
half-written file can be valid YAML that lacks its `links` or `exclude` section. Polling works for symlink swaps of
Kubernetes ConfigMaps, which a watch on the file misses.

## Valid YAML that means something else

One extra space joins two list elements into the pattern `audit - salaries`, and a file that is cut off after `exclude:` excludes nothing.
Both exported an excluded topic in a0effeb.

| Option | Outcome |
|---|---|
| Warn if a pattern matches no existing topic | An exclusion rightly precedes its topic, and a warning does not stop the leak. |
| Test whether the pattern's language contains a legal name | Automaton libraries lack Java's lookarounds, and one valid alternative would hide an invalid one. |
| **Remove the regular expression's syntax, and refuse any remaining illegal character** | Also finds `a;b`, `/pii/` and typographic quotes. It does not look inside character classes. |

Group IDs can contain any character, so their patterns only need quotes around spaces and commas.

A cut between two elements is undetectable, so a reload that may export more waits 10 s. Comparing the patterns' text is conservative:
a harmless rewrite also waits. A worker that starts during the write is not protected.

SnakeYAML's problem text quotes aliases, tags and escapes. Errors now use only their own words, selected by a phrase of that text.
