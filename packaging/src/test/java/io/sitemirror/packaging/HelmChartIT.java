package io.sitemirror.packaging;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.sitemirror.gateway.GatewayMain;
import io.sitemirror.testing.ExternalPrograms;
import io.sitemirror.worker.cli.Main;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Renders the release's chart, and compares the result with the commands and the scrape configuration. */
class HelmChartIT {
    private static final String ALL_COMPONENTS =
            "image=example,workers.site=north,gateways.route=shop,gateways.tlsProperties=tls.properties";

    @TempDir
    static Path workingDirectory;

    private static Release release;

    @BeforeAll
    static void extractArchive() throws Exception {
        release = Release.extractInto(workingDirectory);
    }

    @Test
    void containersHaveValidCommandLines() throws Exception {
        Map<String, JsonNode> objects = renderChart(ALL_COMPONENTS);

        assertThat(parseArguments(Main.createCommandLine(), objects.get("Deployment/sitemirror"), "--site"))
                .containsExactly("north");
        assertThat(parseArguments(
                        GatewayMain.createCommandLine(), objects.get("Deployment/sitemirror-gateway"), "--route"))
                .containsExactly("shop");
    }

    @Test
    void startGateServiceReachesTheHttpPortOfTheWorkers() throws Exception {
        Map<String, JsonNode> objects = renderChart("image=example,workers.site=north");
        JsonNode service = objects.get("Service/sitemirror-http").get("spec");
        JsonNode pod = objects.get("Deployment/sitemirror").at("/spec/template");

        assertThat(service.get("selector")).isEqualTo(pod.at("/metadata/labels"));
        assertThat(pod.at("/spec/containers/0/ports"))
                .filteredOn(port -> port.get("name").equals(service.at("/ports/0/targetPort")))
                .singleElement()
                .satisfies(port -> assertThat(pod.at("/spec/containers/0/args"))
                        .extracting(JsonNode::asText)
                        .contains("--http=0.0.0.0:" + port.get("containerPort")));
        assertThat(objects.keySet()).noneMatch(name -> name.contains("gateway"));
    }

    @Test
    void scrapeConfigurationNamesServicesThatResolveToEveryPod() throws Exception {
        Path configuration = release.home().resolve("monitoring/prometheus.yaml");
        ExternalPrograms.run(List.of("promtool", "check", "config", configuration.toString()));
        Map<String, JsonNode> objects = renderChart(ALL_COMPONENTS);

        assertThat(new YAMLMapper().readTree(configuration.toFile()).at("/scrape_configs/0/dns_sd_configs"))
                .hasSize(2)
                .allSatisfy(target -> {
                    String name = target.at("/names/0").asText().replaceFirst("\\..*", "");
                    JsonNode service = objects.get("Service/" + name).get("spec");
                    assertThat(service.get("clusterIP").asText()).isEqualTo("None");
                    assertThat(objects.get("Deployment/"
                                            + service.at("/selector/app").asText())
                                    .findValues("containerPort"))
                            .contains(target.get("port"));
                });
    }

    @Test
    void namesTheMissingValue() throws Exception {
        assertThat(renderChart("image=example,gateways.route=shop")).doesNotContainKey("Deployment/sitemirror");
        assertThatThrownBy(() -> renderChart("image=example")).hasMessageContaining("Set workers.site");
        assertThatThrownBy(() -> renderChart("workers.site=north")).hasMessageContaining("Set image");
    }

    /** Returns the rendered objects by {@code KIND/NAME}. */
    private static Map<String, JsonNode> renderChart(String values) throws Exception {
        String chart = release.home().resolve("deploy/helm").toString();
        String manifests = ExternalPrograms.run(List.of("helm", "template", "sitemirror", chart, "--set", values));
        return new YAMLMapper()
                .readerFor(JsonNode.class).<JsonNode>readValues(manifests).readAll().stream()
                        .collect(Collectors.toMap(
                                object -> object.get("kind").asText() + "/"
                                        + object.at("/metadata/name").asText(),
                                object -> object));
    }

    /** Parses the arguments of the deployment's container, and returns the values of {@code optionName}. */
    private static List<String> parseArguments(CommandLine command, JsonNode deployment, String optionName) {
        String[] arguments = deployment
                .at("/spec/template/spec/containers/0/args")
                .valueStream()
                .map(argument -> argument.asText().replace("$(POD_IP)", "127.0.0.1"))
                .toArray(String[]::new);
        return command.parseArgs(arguments)
                .subcommand()
                .matchedOption(optionName)
                .originalStringValues();
    }
}
