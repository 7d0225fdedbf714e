# Fuzzing the handlers, not only the decoders

## Problem

The first Jazzer runs ([flow-control.md](flow-control.md)) covered six decoders with raw bytes, and missed a value that passed
its decoder and failed later. Six protocols had not been fuzzed at all.

## Design

Each `*FuzzTest` takes typed Protobuf messages, so that no input is spent on parsing, and passes them to the production
component in its simulation. An unchecked exception is a finding, because on a timer it ends the worker. The targets also check an
invariant, such as that another site's stream continues.

Jazzer's JUnit integration was not used, because its agent would instrument the JVM that runs the simulations. The build instead
checks that a valid input reaches each handler.

## Results

Jazzer 0.30.0, one process per target at idle priority on a loaded machine.

| Target | Seconds | Inputs | Findings |
|---|---|---|---|
| `StateCodecFuzzTest` | 421 | 1,395,868 | None. Writing it showed that only the caller turned an invalid table index into an error. |
| `PositionMessageFuzzTest` | 601 | 32,274 | In an earlier run: a command's group pattern ran unbounded on the thread that mirrors positions |
| `FrameFuzzTest` | 421 | 3,225,970 | None |
| `BudgetMessageFuzzTest` | 421 | 52,702 | None |
| `FeedRequestFuzzTest` | 421 | 335,102 | None |
| `DigestMessageFuzzTest` | 421 | 4,965,483 | None |

The position and budget targets start three simulated sites per input, so they explored least.

`GroupSelector` now bounds the characters that a pattern may read. A linear-time engine such as RE2/J would also bound a pattern
that backtracks without reading, but lacks the lookahead that the same patterns have in the configuration. Only a holder of a
site's certificate can send one.

## Problems of the tool

Jazzer's `UnsafeSanitizer` fails while Netty initializes, so it is disabled. Its mutator produced messages with a null string in a
`oneof`, which cannot be serialized, so the targets build those two messages themselves.
