# Testbed start-up

## Problem

The default testbed starts ten JVMs. The demo has 4 minutes and 8 GB, and the tests must pass on 2 cores, where the start takes as
long as the sum of the processes' CPU time allows.

## Options

One Kafka 4.4.0 broker and controller, from an empty disk until its client port accepts connections. Ranges are over three
alternating runs with Java 17, on a shared 32-vCPU machine with a load average of 60 to 70.

| Variant | Wall time (s) | CPU (s) | RSS (MiB) |
|---|---|---|---|
| `StorageTool` and broker in two JVMs, default options | 5.6-6.3 | 11.3-13.5 | 274-298 |
| Both in one JVM (`BrokerMain`), as in all rows below | 3.4-3.7 | 8.3-9.4 | 294-306 |
| C1 compiler only | 3.1-4.0 | 4.5-6.2 | 249-251 |
| Serial collector with a 64 MB initial heap | 3.4-4.3 | 7.8-9.3 | 207-210 |
| **C1 and serial collector (the `small` profile)** | 2.8-3.4 | 3.9-4.8 | 152-163 |
| The same with a static class-data sharing archive | 1.9-2.2 | 2.9-3.2 | 156 |

Class-data sharing looked like the obvious gain, and is not used for a first start. It saves about 1.3 s of CPU per broker, but creating the 66 MB
archive took 16 s, after a training run. A fresh clone, which is what the demo and CI run on, would be slower.

A long `chaos` run restarts about 150 JVMs, so it does create archives. With `jcmd VM.cds` that took 23 s on
8 busy cores and 58 s on 8 saturated ones. [build-time.md](build-time.md) has the current method and its gain.

The `small` profile also skips bytecode verification. Together with transparent huge pages, which the profile does not set, that
shortened the time until `chaos` starts its groups from 28 s to 21 and 25 s on 8 cores (single runs).

The `benchmark` profile keeps C2 and G1, because CPU per record is a result there.

## The demo on two cores

Single runs under `taskset` on two cores of a 32-core machine whose other cores were fully loaded. From the second row on, the
load generator uses only C1. The outage was 20 s in the first two rows and 10 s in the others. The last row has a later build,
which also starts its JVMs without bytecode verification.

| Load per site | Shards (positions, copies) | Oldest checkpoint | Result |
|---|---|---|---|
| 300 records/s of 1 KB, 60 partitions, 400 groups (the default) | 8, 32 | 53.7 s | The backlog never drained |
| 30 records/s of 1 KB, 6 partitions, 40 groups | 2, 4 | 13.8 s | The backlog was too small to test the budget |
| 5 records/s of 60 KB, 6 partitions, 24 groups | 2, 4 | 10.8 s | P5 failed after North's restart |
| **3 records/s of 100 KB, 4 partitions, 18 groups** | 2, 2 | 5.2 s | Every promise held |

A tenth of the load was expected to take a tenth of the CPU. Both cores stayed saturated, because without batching each record
causes about fifteen requests. Bytes are cheap, so the load for fewer than 8 cores keeps the default's bytes, which fill the
budget, in a hundredth of the records. The threshold of 8 is a guess; only 2 cores were measured.

## Start-up of `status`

The command loads about 4,600 classes. Six runs each, in alternating groups of three, against an idle testbed: 1.23-1.54 s
before, and 1.05-1.24 s with Jackson initialized in a second thread, the serial collector, and no flight recorder events of
Netty. Those changes were measured only together. The JDK's TLS provider instead of BoringSSL gained nothing (1.39-1.60 s).

## One broker per site by default

The default benchmark load has 9,000 partitions per site, copies included. One broker with 200,000 records in that many partitions had
9,132 open files (limit 20,000), 18,777 memory mappings (limit 65,530) and 1,268 MB of RSS. In a single run, creating and writing them
took 41 s, and a restart after SIGKILL took 34 s. Three brokers with replication factor 3 would each hold all 9,000, so they
would add no headroom.

## Leaving no process behind

A shutdown hook does not run after SIGKILL, and a child that watches its parent cannot act while it is paused. A separate shell
therefore waits for the end of a pipe from the owner, and then stops the testbed. Each child runs its command only after its PID file
exists, so no process is unrecorded. The PID file holds the start time in clock ticks since boot, because Java's `startInstant`
depends on the wall clock.

## `mvn verify` on two cores

[build-time.md](build-time.md) has the measurements, including those of the test JVMs' options.
