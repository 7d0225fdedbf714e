package io.sitemirror.worker.cli;

import io.sitemirror.worker.migration.ConfigConverter;
import io.sitemirror.worker.migration.ConfigConverter.Conversion;
import io.sitemirror.worker.status.ProblemRegistry;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "convert-mm2",
        description =
                "Convert a MirrorMaker 2 configuration. Prints the file to standard output, and all differences to standard error.")
final class ConvertCommand implements Callable<Integer> {
    @Parameters(
            paramLabel = "FILE",
            description =
                    "The properties file of connect-mirror-maker.sh, or the .json and .yaml files of all connectors or Strimzi resources.",
            arity = "1..*")
    private List<Path> files;

    @Mixin
    private Output output;

    @Spec
    private CommandSpec command;

    @Override
    public Integer call() {
        Conversion conversion = ConfigConverter.convertFiles(files);
        output.printReport(conversion, () -> {
            conversion.yaml().lines().forEach(output::printLine);
            conversion.notes().forEach(note -> printDiagnostic("note: " + note));
            conversion.ignoredKeys().forEach(key -> printDiagnostic("no equivalent: " + key));
        });
        return ExitCode.SUCCESS;
    }

    private void printDiagnostic(String line) {
        command.commandLine().getErr().println(ProblemRegistry.escapeControlCharacters(line));
    }
}
