package io.sitemirror.worker.migration;

import io.sitemirror.worker.config.InvalidConfigException;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.reader.UnicodeReader;

/** An {@code mm2.properties} file, which tracks the keys that a conversion has not used. */
final class MirrorMakerProperties {
    private static final int MAX_FILE_SIZE = 1 << 20;

    private final Map<String, String> values = new TreeMap<>();
    private final Set<String> unusedKeys;
    private final Path file;

    private MirrorMakerProperties(Path file, Properties properties) {
        this.file = file;
        properties.forEach(
                (key, value) -> values.put(key.toString(), value.toString().strip()));
        unusedKeys = new TreeSet<>(values.keySet());
    }

    static MirrorMakerProperties read(Path file) {
        Properties properties = new Properties();
        try (Reader reader = new UnicodeReader(Files.newInputStream(file))) {
            if (Files.size(file) > MAX_FILE_SIZE) {
                throw new InvalidConfigException(file + ": the file exceeds the limit of " + MAX_FILE_SIZE + " bytes");
            }
            if (ConnectDocuments.isConnectFile(file)) {
                properties.putAll(ConnectDocuments.readProperties(file, reader));
            } else {
                properties.load(reader);
            }
        } catch (IOException | IllegalArgumentException | YAMLException e) {
            throw new InvalidConfigException(file + ": cannot read the file as "
                    + (ConnectDocuments.isConnectFile(file) ? "JSON or YAML" : "Java properties") + " in UTF-8 ("
                    + e.getClass().getSimpleName() + ")");
        }
        return new MirrorMakerProperties(file, properties);
    }

    static List<String> splitList(String value) {
        return Arrays.stream(value.split(","))
                .map(String::strip)
                .filter(element -> !element.isEmpty())
                .distinct()
                .toList();
    }

    boolean isDedicatedMode() {
        return !ConnectDocuments.isConnectFile(file);
    }

    Set<String> getUnusedKeys() {
        return unusedKeys;
    }

    @Nullable
    String findValue(String key) {
        unusedKeys.remove(key);
        return values.get(key);
    }

    /** Returns the value of {@code prefix + key}, else that of the global {@code key}, else {@code defaultValue}. */
    String getValue(String prefix, String key, String defaultValue) {
        unusedKeys.remove(key);
        unusedKeys.remove(prefix + key);
        return values.getOrDefault(prefix + key, values.getOrDefault(key, defaultValue));
    }

    boolean getBoolean(String prefix, String key, boolean defaultValue) {
        String value = getValue(prefix, key, Boolean.toString(defaultValue));
        return switch (value.toLowerCase(Locale.ROOT)) {
            case "true" -> true;
            case "false" -> false;
            default -> throw createError("'" + prefix + key + "' must be true or false, found '" + value + "'");
        };
    }

    InvalidConfigException createError(String message) {
        return new InvalidConfigException(file + ": " + message);
    }
}
