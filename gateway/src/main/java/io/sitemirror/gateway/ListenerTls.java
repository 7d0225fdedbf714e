package io.sitemirror.gateway;

import io.sitemirror.gateway.transport.TlsContext;
import io.sitemirror.worker.status.ProblemRegistry;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Properties;
import org.apache.kafka.common.KafkaException;

/** The TLS settings of a gateway's listeners, which follow a file of Kafka's {@code ssl.*} properties. */
final class ListenerTls {
    private final Path file;
    private final TlsContext context;

    /** @throws IllegalArgumentException if {@code file} or a store that it names is unusable */
    ListenerTls(Path file) {
        this.file = file;
        try {
            context = TlsContext.createForListener(readProperties());
        } catch (KafkaException e) {
            throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
        }
    }

    TlsContext getContext() {
        return context;
    }

    boolean requestsClientCertificates() {
        return !readProperties().getOrDefault("ssl.client.auth", "none").equalsIgnoreCase("none");
    }

    void reloadFiles(ProblemRegistry problems) {
        context.reloadFiles(this::readProperties, file.toString(), problems);
    }

    /** Store paths are relative to the file. */
    private Map<String, String> readProperties() {
        Properties parsed = new Properties();
        try {
            parsed.load(new StringReader(Files.readString(file).replaceFirst("^\uFEFF", "")));
        } catch (IOException e) {
            throw new IllegalArgumentException(file + ": cannot read the file as UTF-8 text ("
                    + e.getClass().getSimpleName() + ")");
        }
        Map<String, String> properties = new HashMap<>();
        for (String name : parsed.stringPropertyNames()) {
            if (!TlsContext.getPropertyNames().contains(name)) {
                // The name could be a line of a key.
                throw new IllegalArgumentException(file + ": expected only Kafka's ssl.* properties"
                        + (name.contains(".") ? ", found '" + name + "'" : ""));
            }
            String value = parsed.getProperty(name).strip();
            properties.put(
                    name,
                    name.endsWith(".location") ? file.resolveSibling(value).toString() : value);
        }
        if (!properties.containsKey("ssl.keystore.location") && !properties.containsKey("ssl.keystore.key")) {
            throw new IllegalArgumentException(file + ": expected ssl.keystore.location or ssl.keystore.key");
        }
        // Kafka would take a misspelled value for 'none'.
        if (!properties.getOrDefault("ssl.client.auth", "none").matches("(?i)none|requested|required")) {
            throw new IllegalArgumentException(file + ": ssl.client.auth must be none, requested or required");
        }
        return properties;
    }
}
