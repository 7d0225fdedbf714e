# JIT compilation

## Problem

Per-thread CPU showed the compiler threads of six workers using 1.3 to 1.8 vCPUs in a recovery, as much as all sinks. That excludes
compiler threads that had ended. The presumed cause is deoptimization: a backlog takes branches that steady traffic never took.

## Options

Quarter load without groups, one run each; the host withheld up to 2 vCPUs in the first. Figures are vCPUs over six workers.

| | Compiler, steady | Compiler, recovery | Source, sink and link, steady | µs per record |
|---|---|---|---|---|
| Defaults | 0.68 | 0.88 | 1.99 | 140 |
| **No uncommon traps, less inlining** (5d23ab3) | 0.20 | 0.24 | 2.23 | 127 |

At the full load the compiler now takes 0.2 to 0.3 vCPU in a recovery.

The compiled code is about 12% slower, and a worker that has run for days pays that without the benefit. The options were kept
because they free CPU when it is scarce: in a recovery and after a restart. The five flags were not measured separately.

A second comparison at the full load confirmed them. With the defaults, the compiler took 2.65 instead of 0.63 vCPUs in a recovery, which
lasted 14.4 instead of 11.7 s and violated P5. A JSON drain gave 89 instead of 96 MB/s per core.
