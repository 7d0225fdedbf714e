package io.sitemirror.testbed.launcher;

import java.io.InputStream;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.TreeMap;

/** Reads this package's templates, in which {@code @NAME@} is a variable. */
final class Resources {
    private Resources() {}

    static String readTemplate(String name, Map<String, ?> variables) {
        String text = Io.callUnchecked(() -> {
            try (InputStream input = Objects.requireNonNull(Resources.class.getResourceAsStream(name), name)) {
                return new String(input.readAllBytes(), StandardCharsets.UTF_8);
            }
        });
        for (Map.Entry<String, ?> variable : variables.entrySet()) {
            text = text.replace(
                    "@" + variable.getKey() + "@", variable.getValue().toString());
        }
        return text;
    }

    static Map<String, Object> readProperties(String name, Map<String, ?> variables) {
        Properties properties = new Properties();
        Io.runUnchecked(() -> properties.load(new StringReader(readTemplate(name + ".properties", variables))));
        Map<String, Object> values = new TreeMap<>();
        properties.forEach((key, value) -> values.put(key.toString(), value));
        return values;
    }
}
