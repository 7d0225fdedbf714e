# Review of the modules and packages

## Problem

The design names three modules and eleven worker packages. The code had grown to 76,000 lines, and the only structural tests
rejected package cycles and eight Kafka packages. `docs/architecture.md` described an order of packages that nothing checked.

## Comparison with the design

| Design | Code | Verdict |
|---|---|---|
| Modules `client`, `worker`, `testbed` | Also `packaging` and `build-config` | Kept. The release tests need the testbed, which the worker must not depend on. [build-time.md](build-time.md) explains the other. |
| Eleven worker packages | Also `runtime`, `status`, `budget`, `feed`, `preflight`, `verify`, `migration` | Kept. `budget` uses `coordination`, which uses `link`, so it cannot be part of `link`. `feed` is what `source` and `sink` share. |
| `client` holds the checkpoint format | It holds only the origin header and clamped positions | Kept. Applications read translated positions as ordinary offsets, and the library then needs no Protobuf. |
| Non-public Kafka classes stay in one package | `config` used `JaasContext` and `Password` | Fixed: `kafka.JaasConfigs`. The testbed uses such classes too, to send the requests of 20,000 groups; it is not released. |

## Changes

**`topic`** had 30 classes with five jobs. It now has the values and naming rules, and four subpackages. The values stayed in the
parent, because most other packages import only those. The reverse, with the manager in the parent as in `checkpoint`, would have
changed the imports of all of them. Two dependencies had to be cut: the naming rules took the internal prefix from the class that creates
topics, and one codec served both the catalog and the export protocol.

**`ArchitectureTest`** reads the package table from the document, so that the two cannot differ. A list in the test was the
alternative, and would have been a second copy. Kafka 4.4 annotates its public classes, so the test uses that annotation
instead of a list of packages. That found the two classes above. Each new rule was made to fail:

| Temporary change | Failing test |
|---|---|
| A class in `budget` with a field of `feed`, which creates no cycle | `packagesUseOnlyTheirOwnRowAndEarlierOnes`; the cycle test passed |
| A new package `extra` | `documentListsEveryTopLevelPackage` |
| The previous `KafkaProperties` | `onlyKafkaPackageUsesNonPublicKafkaClasses` |

A permanent test also moves `sink` below `cli` and expects violations. The order of subpackages is checked only for cycles.

**Tests.** `CheckpointCodecTest` and the tests of `topic` moved to their classes' packages. `FailoverAssessmentTest` was moved too, and
moved back: it drives the simulated mesh, so the move made production classes of `checkpoint` public for a test's sake. It is now
`FailoverScenarioTest`. `AdoptedPrefixTest` tested translation and `DirectoryTest` had no class of its name; both were renamed.

## Dead and repeated code

A search for methods, constants and Protobuf fields without a reader found nothing to remove in the worker. `joined_generation` is
never read, but changes the member metadata on purpose. Of 319 pairs of places with six or more similar lines, 308 match only in
shape; the longest are constructors, option declarations and builders. The 11 identical ones are parameter lists, mostly of
implementations of one interface.

## The configuration reader

A sample file was rewritten in 37 ways in which editors and people change files. 29 gave the same result, one lacked a key on purpose,
and seven were refused. The refusal of a no-break space said only "mapping values are not allowed here".

Reading the code for that case showed two silent misreads, which the variants had not produced:

| Input | Before | Now |
|---|---|---|
| A no-break space in a list of patterns | It became part of the pattern, so an excluded topic was mirrored | Refused with line and column |
| `exclude: payroll, audit`, as in MirrorMaker 2's file | One pattern that matches neither topic | Refused, with the form to use |

Splitting at commas was rejected, because a group ID or a pattern can contain one.
