package io.sitemirror.worker.cli;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The options that select a configuration file and one of its sites. */
final class SiteOptions {
    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The configuration file.")
    private Path file;

    @Option(names = "--site", required = true, paramLabel = "SITE", description = "The local site.")
    private String site;

    LocalSite loadSite() {
        return LocalSite.load(file, site);
    }
}
