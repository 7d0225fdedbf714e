package io.sitemirror.worker.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.sitemirror.testing.Documents;
import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.yaml.snakeyaml.Yaml;

class ConfigReferenceTest {
    private static final Path REFERENCE = Path.of("docs/configuration.md");
    private static final Map<Type, String> TYPE_NAMES = Map.ofEntries(
            Map.entry(String.class, "text"),
            Map.entry(int.class, "integer"),
            Map.entry(Boolean.class, "boolean"),
            Map.entry(boolean.class, "boolean"),
            Map.entry(Path.class, "path"),
            Map.entry(HostPort.class, "address"),
            Map.entry(BitRate.class, "rate"),
            Map.entry(Duration.class, "duration"),
            Map.entry(NamePattern.class, "pattern"),
            Map.entry(StartPosition.class, "start"),
            Map.entry(Risk.class, "risk"));

    @Test
    void referenceListsEverySetting() throws IOException {
        StringBuilder table = new StringBuilder("| Key | Type | Default | Meaning |\n|---|---|---|---|\n");
        appendSettings(table, "", MirrorConfig.class);

        Documents.assertGeneratedSection(REFERENCE, table.toString());
    }

    /** Each example's top-level keys replace those of the reference's first example. */
    @Test
    void everyYamlExampleIsValid() throws IOException {
        try (Stream<Path> pages = Files.list(Documents.ROOT.resolve("docs"))) {
            List<String> examples = Stream.concat(Stream.of(Path.of("README.md")), pages)
                    .filter(page -> page.toString().endsWith(".md"))
                    .flatMap(page -> findExamples(page).stream())
                    .toList();
            assertThat(examples).hasSizeGreaterThan(2).allSatisfy(example -> {
                Map<String, Object> document =
                        new Yaml().load(findExamples(REFERENCE).get(0));
                document.putAll(new Yaml().load(example));
                assertThatCode(() -> ConfigReader.parse(new Yaml().dump(document), Path.of("example"), null))
                        .doesNotThrowAnyException();
            });
        }
    }

    private static List<String> findExamples(Path page) {
        return Documents.findAll(Documents.read(page), "(?s)```yaml\n(.*?)```");
    }

    private static void appendSettings(StringBuilder table, String prefix, Class<?> section) {
        for (RecordComponent component : section.getRecordComponents()) {
            Setting setting = component.getAnnotation(Setting.class);
            String key = prefix + ConfigBinder.getKey(component);
            Type valueType = component.getGenericType();
            String container = "";
            String elementSuffix = "";
            if (valueType instanceof ParameterizedType collection) {
                boolean list = collection.getRawType().equals(List.class);
                valueType = collection.getActualTypeArguments()[list ? 0 : 1];
                container = list ? " list" : " map";
                elementSuffix = list ? "[]" : ".NAME";
            }
            String defaultValue = switch (setting.defaultValue()) {
                case "" -> "required";
                case "null", "{}", "[]" -> "";
                default -> "`" + setting.defaultValue() + "`";
            };
            table.append("| `%s` | %s | %s | %s |\n"
                    .formatted(
                            key,
                            TYPE_NAMES.getOrDefault(valueType, "section") + container,
                            defaultValue,
                            setting.description()));
            if (!TYPE_NAMES.containsKey(valueType)) {
                appendSettings(table, key + elementSuffix + ".", (Class<?>) valueType);
            }
        }
    }
}
