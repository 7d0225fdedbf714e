package io.sitemirror.testbed;

import io.sitemirror.testbed.bench.BenchCommand;
import io.sitemirror.testbed.chaos.ChaosCommand;
import io.sitemirror.testbed.chaos.UpgradeCommand;
import io.sitemirror.testbed.demo.DemoCommand;
import io.sitemirror.testbed.launcher.Replicator;
import io.sitemirror.testbed.launcher.TestbedCommand;
import io.sitemirror.worker.config.BitRate;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;

/** The commands that need a checkout. Exit codes: 0 success, 1 failure, 2 bad usage. */
@Command(
        name = "sitemirror",
        subcommands = {
            DemoCommand.class,
            BenchCommand.class,
            ChaosCommand.class,
            UpgradeCommand.class,
            TestbedCommand.class
        })
public final class TestbedMain {
    private static final Pattern DURATION = Pattern.compile("(\\d{1,6}(?:\\.\\d{1,6})?) *([a-z]+)");
    private static final Map<String, Double> NANOS_PER_UNIT =
            Map.of("us", 1e3, "ms", 1e6, "s", 1e9, "m", 60e9, "min", 60e9, "h", 3600e9);

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Show this help.")
    boolean helpRequested;

    private TestbedMain() {}

    public static void main(String[] arguments) {
        System.exit(createCommandLine().execute(arguments));
    }

    /** Returns the parser. A command reports bad usage by throwing {@link IllegalArgumentException}. */
    public static CommandLine createCommandLine() {
        return new CommandLine(new TestbedMain())
                .registerConverter(Duration.class, createConverter(TestbedMain::parseDuration))
                .registerConverter(BitRate.class, createConverter(TestbedMain::parseRate))
                .registerConverter(Replicator.class, createConverter(Replicator::parse))
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExecutionExceptionHandler((exception, commandLine, parseResult) -> {
                    boolean badUsage = exception instanceof IllegalArgumentException;
                    if (!badUsage
                            && !(exception instanceof IllegalStateException
                                    || exception instanceof UncheckedIOException)) {
                        throw exception;
                    }
                    commandLine.getErr().println("error: " + exception.getMessage());
                    return badUsage ? ExitCode.USAGE : ExitCode.SOFTWARE;
                });
    }

    private static Duration parseDuration(String text) {
        Matcher matcher =
                DURATION.matcher(text.equals("0") ? "0s" : text.strip().toLowerCase(Locale.ROOT));
        Double unitNanos = matcher.matches() ? NANOS_PER_UNIT.get(matcher.group(2)) : null;
        if (unitNanos == null) {
            throw new IllegalArgumentException(
                    "expected a duration with a unit, such as 90ms, 120s or 30m, found '" + text + "'");
        }
        return Duration.ofNanos(Math.round(Double.parseDouble(matcher.group(1)) * unitNanos));
    }

    private static BitRate parseRate(String text) {
        return text.strip().matches("(?i)0|none|unlimited") ? new BitRate(0) : BitRate.parse(text);
    }

    private static <T> ITypeConverter<T> createConverter(Function<String, T> parser) {
        return text -> {
            try {
                return parser.apply(text);
            } catch (IllegalArgumentException e) {
                throw new TypeConversionException(e.getMessage());
            }
        };
    }
}
