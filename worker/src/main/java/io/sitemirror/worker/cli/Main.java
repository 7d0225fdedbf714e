package io.sitemirror.worker.cli;

import io.sitemirror.worker.config.HostPort;
import io.sitemirror.worker.config.InvalidConfigException;
import io.sitemirror.worker.config.NamePattern;
import java.io.IOException;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ScopeType;

/** The entry point of the worker and of the operator commands. */
@Command(
        name = "sitemirror",
        description = "Mirrors Kafka topics and consumer positions between sites.",
        mixinStandardHelpOptions = true,
        scope = ScopeType.INHERIT,
        versionProvider = Main.class,
        subcommands = {
            WorkerCommand.class,
            CheckCommand.class,
            StatusCommand.class,
            AuditCommand.class,
            AcknowledgeCommand.class,
            PositionsCommand.class,
            FailoverCommand.class,
            RehearseCommand.class,
            ResetOffsetsCommand.class,
            DeleteGroupCommand.class,
            VerifyCommand.class,
            ConvertCommand.class,
            RollbackCommand.class
        })
public final class Main implements IVersionProvider {
    public static void main(String[] arguments) {
        if (arguments.length > 0 && arguments[0].equals("worker")) {
            LibraryPreloader.startLoading();
        }
        System.exit(createCommandLine().execute(arguments));
    }

    public static CommandLine createCommandLine() {
        // A group ID may start with '@', which picocli would read as an argument file.
        return new CommandLine(new Main())
                .setExpandAtFiles(false)
                .registerConverter(HostPort.class, HostPort::parse)
                .registerConverter(NamePattern.class, NamePattern::new)
                .setExecutionExceptionHandler((exception, command, parseResult) -> {
                    if (!(exception instanceof InvalidConfigException || exception instanceof IOException)) {
                        throw exception;
                    }
                    command.getErr().println("sitemirror: " + exception.getMessage());
                    return exception instanceof InvalidConfigException ? ExitCode.BAD_USAGE : ExitCode.CHECK_FAILED;
                });
    }

    @Override
    public String[] getVersion() {
        return new String[] {"SiteMirror " + Main.class.getPackage().getImplementationVersion()};
    }
}
