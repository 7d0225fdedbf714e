package io.sitemirror.gateway.site;

import static org.assertj.core.api.Assertions.assertThat;

import io.sitemirror.worker.status.Problem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeploymentTest {
    private static final String ROUTE = "routes: {shop: {sites: [north, east]}}";

    @TempDir
    private Path directory;

    @Test
    void followsTheSitesOfItsRouteAndReportsItsRemoval() throws IOException {
        Deployment deployment = Deployment.readForRoute(writeConfig("north", ROUTE), "shop");

        reloadConfig(deployment, "north", "");
        assertThat(deployment.listSites()).containsExactly("north", "east");
        assertThat(deployment.listProblems()).extracting(Problem::kind).containsExactly("route_removed");

        reloadConfig(deployment, "north", ROUTE);
        assertThat(deployment.listProblems()).isEmpty();

        reloadConfig(deployment, "harbor", "lost-sites: [north]\nroutes: {shop: {sites: [east, harbor]}}");
        assertThat(deployment.createClients()).containsOnlyKeys("east", "harbor");
        assertThat(deployment.listProblems()).isEmpty();
    }

    private void reloadConfig(Deployment deployment, String firstSite, String routes) throws IOException {
        writeConfig(firstSite, routes);
        // A change applies once two polls have seen it.
        for (String site : List.of("north", "east", "north", "east")) {
            deployment.pollChanges(site);
        }
    }

    private Path writeConfig(String firstSite, String routes) throws IOException {
        return Files.writeString(directory.resolve("sitemirror.yaml"), """
                sites:
                  %s: {bootstrap.servers: "127.0.0.1:1", workers: ["127.0.0.1:11"]}
                  east: {bootstrap.servers: "127.0.0.1:2", workers: ["127.0.0.1:12"]}
                tls: {enabled: false}
                %s
                ...
                """.formatted(firstSite, routes));
    }
}
