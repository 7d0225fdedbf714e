package io.sitemirror.worker;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.testing.Documents;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Checks the relative links of the repository's Markdown pages. */
class DocumentLinksTest {
    private static final Path JOURNAL = Documents.ROOT.resolve("journal");

    /** The {@code anchor} is empty in a link to a whole file. */
    private record Link(Path page, Path target, String anchor) {}

    @Test
    void manualLinksToExistingHeadingsOutsideTheJournal() throws IOException {
        Stream<Path> otherPages = Stream.of("README.md", "CHANGELOG.md", "CONTRIBUTING.md", "testbed/README.md")
                .map(Documents.ROOT::resolve);
        List<Link> links = findLinks(Stream.concat(otherPages, listPages(Documents.ROOT.resolve("docs"))));

        assertThat(links).isNotEmpty().filteredOn(link -> !hasTarget(link)).isEmpty();
        assertThat(links).filteredOn(link -> link.target().startsWith(JOURNAL)).isEmpty();
    }

    /** A journal entry describes the past, so the heading that it names may be gone. */
    @Test
    void journalLinksToExistingFiles() throws IOException {
        assertThat(findLinks(listPages(JOURNAL)))
                .isNotEmpty()
                .filteredOn(link -> Files.notExists(link.target()))
                .isEmpty();
    }

    private static Stream<Path> listPages(Path directory) throws IOException {
        try (Stream<Path> files = Files.walk(directory)) {
            return files.filter(file -> file.toString().endsWith(".md")).toList().stream();
        }
    }

    private static List<Link> findLinks(Stream<Path> pages) {
        return pages.flatMap(page -> Documents.findAll(Documents.read(page), "]\\(([\\w./#-]+)\\)").stream()
                        .map(address -> parseLink(page, address)))
                .toList();
    }

    private static Link parseLink(Path page, String address) {
        String[] fileAndAnchor = (address + "#").split("#", -1);
        Path target = fileAndAnchor[0].isEmpty() ? page : page.resolveSibling(fileAndAnchor[0]);
        return new Link(page, target.normalize(), fileAndAnchor[1]);
    }

    private static boolean hasTarget(Link link) {
        return Files.exists(link.target())
                && (link.anchor().isEmpty() || listAnchors(link.target()).contains(link.anchor()));
    }

    private static List<String> listAnchors(Path page) {
        return Documents.findAll(Documents.read(page), "(?m)^#+ (.+)").stream()
                .map(heading -> heading.toLowerCase(Locale.ROOT)
                        .replaceAll("[^\\w -]", "")
                        .replace(' ', '-'))
                .toList();
    }
}
