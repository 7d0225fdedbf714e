package io.sitemirror.worker.cli;

import io.sitemirror.worker.config.ConfigFileWatcher;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The options that select a configuration file and one of its sites. */
final class SiteOptions {
    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The configuration file.")
    private Path file;

    @Option(names = "--site", required = true, paramLabel = "SITE", description = "The local site.")
    private String site;

    /** Waits for the file's writer first, because a worker exports whatever a truncated file does not exclude. */
    LocalSite loadSiteWhenComplete() throws InterruptedException {
        return ConfigFileWatcher.readWhenComplete(file, this::loadSite);
    }

    LocalSite loadSite() {
        return LocalSite.load(file, site);
    }
}
