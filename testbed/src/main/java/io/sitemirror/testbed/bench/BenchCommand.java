package io.sitemirror.testbed.bench;

import picocli.CommandLine.Command;

/** The parent of the benchmark scenarios. */
@Command(
        name = "bench",
        description = "Run a benchmark at the bixby load and check every promise.",
        subcommands = {
            RecoveryBenchmark.class,
            SteadyBenchmark.class,
            PositionsBenchmark.class,
            TakeoverBenchmark.class,
            FailuresBenchmark.class,
            DrainBenchmark.class,
            SwitchBenchmark.class,
            GatewayBenchmark.class,
            SuiteBenchmark.class
        })
public final class BenchCommand {}
