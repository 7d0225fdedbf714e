package io.sitemirror.gateway;

import io.sitemirror.gateway.site.Deployment;
import io.sitemirror.worker.config.ConfigFileWatcher;
import io.sitemirror.worker.config.InvalidConfigException;
import io.sitemirror.worker.status.Problem;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The options that select a configuration file and one of its routes. */
final class RouteOptions {
    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The configuration file.")
    private Path file;

    @Option(names = "--route", required = true, paramLabel = "NAME", description = "A route of that file.")
    private String name;

    String getName() {
        return name;
    }

    /** Waits for the file's writer first, because a truncated file could lack a site. */
    Deployment readDeploymentWhenComplete() throws InterruptedException {
        return ConfigFileWatcher.readWhenComplete(file, this::readDeployment);
    }

    /** @throws InvalidConfigException if the file is invalid, or has a site that gateways refuse */
    Deployment readDeployment() {
        Deployment deployment = Deployment.readForRoute(file, name);
        for (Problem refusal : deployment.checkSecurity()) {
            throw new InvalidConfigException(file + ", route " + name + ": " + refusal.cause() + " " + refusal.fix());
        }
        return deployment;
    }
}
