# The time of `mvn verify` on two cores

## Problem

`mvn verify` must take less than 20 minutes on two cores, with every test, 1,000 seeds per simulation and all static checks. It took 23.

## Results

Each column is one run from a fresh checkout. *Busy* is two vCPUs of a 32-vCPU virtual machine whose other vCPUs ran benchmarks. *Idle* is a
virtual machine with two vCPUs and nothing else; the first two idle runs were simultaneous, on two such machines. They lacked `chromium` and `promtool`, which
skips two tests of about 4 s together. The last run lacked only `chromium`; it has more tests, but its machine compiled faster. All have the same AMD EPYC family and Java 17. Times are in seconds.

| Phase | Busy, `bc58c34` | Idle, `6f11306` | Idle, `6f11306` with most of `150a5d3` | Idle, `83df2a2` |
|---|---|---|---|---|
| Static checks and compilation, until the worker's tests start | 120 | 82 | 71 | 57 |
| The worker's unit tests and simulations | 174 | 128 | 125 | 102 |
| The worker's integration tests | 89 | 83 | 84 | 82 |
| The testbed's compilation and unit tests | 36 | 25 | 25 | 20 |
| The shared testbed, and in the last two runs the creation of archives | 237 | 160 | 186 | 180 |
| `LostTailIT` | 143 | 95 | 88 | 111 |
| `TestbedCommandIT` | 33 | 23 | 22 | 20 |
| `ChaosIT` | 251 | 168 | 155 | 151 |
| `DemoIT` | 175 | 131 | 111 | 112 |
| The release and its tests | 102 | 84 | 67 | 61 |
| **Total, minutes** | **22:42** | **16:23** | **15:39** | **14:59** |

**Most of the excess was the measurement.** With only the three changes to unit tests below, the build already met the limit on a machine of its own. `taskset` does not
separate two vCPUs from the others' caches, memory and host cores: a build with fewer tests used 38 minutes of CPU time there, against 25
on the idle machine.

## Where the time goes

On the busy vCPUs, 14% of the time was idle, mostly while Maven's single thread compiled. Two thirds of the run are testbeds. They start about 90 brokers
and workers, each of which needs 6 to 9 s of CPU time to start and warm up. Their profiles are flat: the C1 compiler has 10 to 23%, the kernel 15 to 18%, and no Java
method more than 3%. A running testbed takes 0.8 cores without records. A restarting JVM gets only its fair share beside them, so a site's restart in `ChaosIT` took 57 s.

## Changes

| Change | Gain by itself |
|---|---|
| Checkstyle in a module of its own, which Maven runs beside the compiler (`-T2`) | The worker's compilation starts after 40 instead of 49 s (busy), or 29 instead of 38 s (idle) |
| Reuse of the zstd contexts for checkpoint messages | `PositionSimulationTest` took 24 instead of 39 s (busy). Creating contexts had 26% of its samples. zstd executes CPUID there, which traps in a virtual machine. |
| `TimerQueue` compares timers without a chain of comparators | 17% fewer profile samples in the budget simulation; 24 instead of 26 s (busy) |
| `ArchitectureTest` does not import library and generated classes | About 3 s of 7 |
| Class-data sharing archives for all later testbeds of a checkout | 1.0 to 1.4 s of CPU time per JVM. The three restarts in `ChaosIT` took 34, 9 and 12 s instead of 57, 17 and 22 s (busy, together with the next three rows). Creating the archives costs 15 s (idle) to 23 s (busy). |
| Huge pages for brokers, larger young generations, no performance counters | 11 to 21% of an idle broker's CPU time in three simultaneous comparisons between sites; no gain for idle workers |
| A broker's restart skips `StorageTool` | It had 11% of the samples of a first start, including classes that the broker needs anyway |
| The shaper ticks every 20 ms instead of 2 ms on links without a budget | An idle shaper with two links took 4 to 6% of a core, nearly all for ticks. The gain was not measured by itself. |
| `/ready` is polled every second instead of every 20 ms | Serving the polls had 5% of the samples of the site's other worker, without their TLS handshakes |

The archives come from `-XX:DumpLoadedClassList`. With `jcmd VM.cds`, a start still generated its lambda classes, and the dump competed with the running testbed.

## What did not help

| Attempt | Result |
|---|---|
| C2 or the parallel collector in Maven's JVM | Compiling took 77 and 81 s instead of 82 s, and C2 used a third more CPU time |
| Three JVMs for the worker's integration tests | 91 s instead of 89 s. Each JVM warms up its own broker. |
| `-XX:-Inline`, `-XX:CompileThresholdScaling=4` or G1 for brokers and workers | No faster start, and no less CPU time afterwards |
| No bytecode verification in `SecuredDeploymentIT` | Reverted in review: no other test starts a worker with verification |
| `-XX:+IgnoreUnrecognizedVMOptions` for the huge page option | It also hid a misspelled option of the user, which `TestbedCommandIT` detected |

I expected slow simulation models and needless waits. All unit tests and simulations together are an eighth of the run, and apart from the zstd
contexts and the timer queue, their profiles are flat too.

## `DemoIT` on busy cores

`DemoIT` requires P5, which assumes that no CPU is saturated. Two cores are saturated when North restarts, and the oldest checkpoint is then
North's first import. The test's limit, load and seed were not changed.

| Cores | Code | Maximum checkpoint age |
|---|---|---|
| Busy | `bc58c34` | One pass; **16.3 s** 50 minutes later |
| Busy | With the archives | **12.2 s**; **16.7 s** under a profiler |
| Busy | Also with fewer polls and larger young generations | **11.1 s**; **14.2 s** |
| Idle | Without and with the archives | All three builds passed; 7.2 s in one more demo with the archives |

**The test is therefore not reliable on two cores that other work slows by half.** Where the first import spends its time under saturation was not isolated.
In one busy run of `ChaosIT`, the restarted workers of a site also received no heartbeats from each other for 14 to 18 s. TLS handshakes that time out and
are repeated would explain both, but that is a guess.

## Earlier attempts

The shared testbed ran until its JVM ended, so its ten processes competed with `DemoIT` and `LostTailIT`. Those tests now run
in a second JVM. One run under `taskset`, with other work on the same cores, passed in 23.5 minutes and used 28.5 minutes of user CPU time;
the target is 20. The longest tests were `ChaosIT` (225 s), `SecuredDeploymentIT` (199 s), `DemoIT` (159 s) and `LostTailIT` (129 s).

Later runs had two cores of a machine whose other 30 were loaded. Its speed varied by more than any change gained: compiling
the worker took between 26 and 55 s. **The target of 20 minutes has not been shown.** Single runs from a fresh clone, in seconds:

| Phase | `6ff8d8b` | `b952c59` | `7a302cb` |
|---|---|---|---|
| Compiling the worker, as a measure of the machine | 37 | 55 | 44 |
| The worker's unit tests and simulations | 183 | 209 | 165 |
| The worker's integration tests | 130 | 91 | 91 |
| The shared testbed | 189 | 321 | 237 |
| `LostTailIT` | 158 | 208 | 175 |
| `ChaosIT` | 183 | 272 | 244 |
| `DemoIT` | 145 | 174, [failed](striping-and-reconnection.md#handshakes-at-the-end-of-an-outage) | 173 |
| `SecuredDeploymentIT` | 94 | 103 | 99 |
| Total, minutes | 20.9 | 26.5 | 23.2 |

| Change | Gain by itself |
|---|---|
| Less inlining in the unit tests' JVM | 296 to 221 s of CPU time for the simulations, both with huge pages |
| Huge pages and a young generation of 128 MB there | 285 to 268 s. Huge pages alone cost 30 s of system time. |
| Huge pages in Maven's JVM | 172 to 157 s of CPU time for `test-compile` |
| Two JVMs for the worker's integration tests | About 40 s |
| One broker at East and Harbor in `LostTailIT`; only C1 in `SecuredDeploymentIT` | Below the variation |

The first three are single, simultaneous runs, and only the last column has them. Running `ChaosIT` beside `LostTailIT` was a mistake. It
looked half idle, because its processes have a nice value and their time was counted as another user's. Together, on cores that other work
used too, they took more than 10 minutes, and `ChaosIT` timed out.

The testbeds are bound by CPU although they carry few records. In the shared one, the brokers' request threads took 78 s of CPU time, the
workers' link threads 70 s, their C1 compilers 45 s, and the shaper 27 s.

## With the tests of moves and settings

`a305af5` passed in 14:51 on 32 vCPUs, beside up to two other testbeds. `5e3f8e6` took 24:33 and 25:57 on two vCPUs, of which 2 minutes were one
test's timeout, and `DemoIT` failed in one of them (14.5 s).

On two other such machines, the short demo's maximum age was 14.5, 10.9 and 12.5 s with `a305af5`, and 9.7 and 17.5 s with `a0effeb`'s workers.
On two pinned cores of two larger machines, a longer head start for the import gave 6.8 and 18.7 s, and the budget of 48 connections 7.7 and 14.7 s.
The machine decided the result, not the build. The check was not loosened.

The 2-minute timeout was probably `OutageFailoverIT`: at `5e3f8e6` it waited 2 minutes for a position of 60 that appeared only by a race, and `be66497` corrected
the expectation to 90 afterwards. This is inferred from the history, not reproduced.

With `5406b58`, one short demo on two shared cores, at a load average of about 50 on 32 vCPUs, passed with 7.5 s. North's workers had their assignment 3 s after
its broker had started, and their data shards 3.5 s later. The failure was not reproduced, and nothing was changed for it.

## More test JVMs on many cores

`.ci/run` took 22 minutes on 32 vCPUs at `023d4171`, because nearly all tests ran one after the other. Unit tests now get one JVM per five cores, and the tests with testbeds of their own one per ten.
With 16 or more cores, `.ci/run` also gives the worker's integration tests four JVMs, and Maven the optimizing compiler. `5c28953c`, which has more tests, passed in 13:01 beside other work, at a load average of 35 to 97.

| Change | Gain by itself, in single runs beside other work |
|---|---|
| C2 and the parallel collector in Maven's JVM, on seven cores | Static checks and packaging from 184 to 108 s. On two cores they gained nothing. |
| The others | Not measured separately |
