package io.sitemirror.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The repository's documents, for tests that keep them true. */
public final class Documents {
    /** The repository's root directory. */
    public static final Path ROOT = Path.of("..").toAbsolutePath().normalize();

    private Documents() {}

    public static String read(Path document) {
        try {
            return Files.readString(ROOT.resolve(document));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the first capture group of each match of {@code expression}. */
    public static List<String> findAll(String text, String expression) {
        return Pattern.compile(expression)
                .matcher(text)
                .results()
                .map(match -> match.group(1))
                .toList();
    }

    /** Returns the reference of a page in the Prometheus text format. */
    public static String formatMetricsTable(String metrics) {
        StringBuilder table = new StringBuilder("| Metric | Labels | Meaning |\n|---|---|---|\n");
        for (String help : findAll(metrics, "# HELP (.*)")) {
            String[] nameAndText = help.split(" ", 2);
            String labels = findAll(metrics, nameAndText[0] + "\\{(.*)}").get(0);
            table.append("| `%s` | %s | %s |\n"
                    .formatted(nameAndText[0], String.join(", ", findAll(labels, "(\\w+)=")), nameAndText[1]));
        }
        return table.toString();
    }

    /** Asserts the text between the "generated" comments of {@code document}; {@code -Ddocs.update} rewrites it. */
    public static void assertGeneratedSection(Path document, String expectedSection) throws IOException {
        String markedSection = "<!-- generated -->\n" + expectedSection + "<!-- /generated -->";
        if (System.getProperty("docs.update") != null) {
            Files.writeString(
                    ROOT.resolve(document),
                    read(document)
                            .replaceFirst(
                                    "(?s)<!-- generated -->.*<!-- /generated -->",
                                    Matcher.quoteReplacement(markedSection)));
        }
        assertThat(read(document))
                .as("%s; regenerate it with -Ddocs.update", document)
                .contains(markedSection);
    }
}
