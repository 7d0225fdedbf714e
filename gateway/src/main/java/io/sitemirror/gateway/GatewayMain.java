package io.sitemirror.gateway;

import io.sitemirror.gateway.transport.Failures;
import io.sitemirror.worker.cli.Main;
import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.config.InvalidConfigException;
import java.io.IOException;
import org.apache.kafka.common.KafkaException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.ScopeType;

/** The entry point of the commands on routes. Exit codes: 0 success, 1 failure, 2 bad usage or configuration. */
@Command(
        name = "sitemirror",
        mixinStandardHelpOptions = true,
        scope = ScopeType.INHERIT,
        versionProvider = Main.class,
        subcommands = {GatewayCommand.class, SwitchCommand.class})
public final class GatewayMain {
    private GatewayMain() {}

    public static void main(String[] arguments) {
        System.exit(createCommandLine().execute(arguments));
    }

    public static CommandLine createCommandLine() {
        return new CommandLine(new GatewayMain())
                .setExpandAtFiles(false)
                .registerConverter(HostPort.class, HostPort::parse)
                .setExecutionExceptionHandler((exception, command, unused) -> {
                    Throwable cause = Failures.unwrap(exception);
                    boolean badUsage =
                            cause instanceof InvalidConfigException || cause instanceof IllegalArgumentException;
                    if (!badUsage && !(cause instanceof IOException || cause instanceof KafkaException)) {
                        throw exception;
                    }
                    command.getErr().println("sitemirror: " + cause.getMessage());
                    return badUsage ? ExitCode.USAGE : ExitCode.SOFTWARE;
                });
    }
}
