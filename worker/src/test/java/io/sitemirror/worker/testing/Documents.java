package io.sitemirror.worker.testing;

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
