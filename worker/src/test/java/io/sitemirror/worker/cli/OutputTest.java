package io.sitemirror.worker.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.status.Json;
import io.sitemirror.worker.status.Table;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

class OutputTest {
    private static final String CONTROLS = Character.toString(0x9B) + Character.toString(0x202E);

    @Command
    static final class ReportCommand {
        @Mixin
        Output output;
    }

    @Test
    void replacesControlCharactersInTextAndEscapesThemInJson() throws IOException {
        Table table = new Table(List.of("Group"), List.of(List.of("a" + CONTROLS + "b")));

        assertThat(printTable(table)).contains("a??b");
        String json = printTable(table, "--json");
        assertThat(json).isASCII();
        assertThat(Json.decode(json.getBytes(UTF_8), Table.class)).isEqualTo(table);
    }

    @Test
    void longCellDoesNotPadOtherRows() {
        String longId = "x".repeat(30_000);

        assertThat(printTable(new Table(
                        List.of("Group", "State"), List.of(List.of(longId, "ready"), List.of("audit", "ready")))))
                .contains(longId + "  ready", "audit  ready");
    }

    private static String printTable(Table table, String... arguments) {
        ReportCommand command = new ReportCommand();
        StringWriter text = new StringWriter();
        new CommandLine(command).setOut(new PrintWriter(text)).parseArgs(arguments);
        command.output.printReport(table, () -> command.output.printTable(table));
        return text.toString();
    }
}
