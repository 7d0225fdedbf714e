package io.sitemirror.worker.migration;

import io.sitemirror.worker.config.InvalidConfigException;
import java.io.IOException;
import java.io.Reader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.reader.UnicodeReader;

/** The settings of an {@code mm2.properties} file or of connectors, with the unused keys and the notes of a conversion. */
final class MirrorMakerProperties {
    private static final int MAX_FILE_SIZE = 1 << 20;

    /** The keys of a cluster that affect the result. The others configure one Kafka Connect cluster, of which a site can have several. */
    private static final Pattern SHARED_CLUSTER_KEY =
            Pattern.compile("(\\w+\\.)?(" + SiteConverter.CONNECTION_KEY.pattern() + "|auto\\.offset\\.reset)");

    private final Map<String, String> values = new TreeMap<>();
    private final Set<String> unusedKeys = new TreeSet<>();
    private final Set<String> printableValues = new HashSet<>();
    private final Set<String> notes = new LinkedHashSet<>();
    private final List<Path> files;

    private MirrorMakerProperties(List<Path> files) {
        this.files = files;
    }

    /** Reads one properties file, or any number of files with connectors or Strimzi resources. */
    static MirrorMakerProperties read(List<Path> files) {
        MirrorMakerProperties result = new MirrorMakerProperties(files);
        if (result.isDedicatedMode() && files.size() > 1) {
            throw result.createError(
                    "a properties file must be the only file; the names of the others must end in .json or .yaml");
        }
        ConnectDocuments documents = new ConnectDocuments(result);
        files.forEach(file -> result.readFile(file, documents));
        if (!result.isDedicatedMode()) {
            documents.finishReading();
        }
        return result;
    }

    private void readFile(Path file, ConnectDocuments documents) {
        try (Reader reader = new UnicodeReader(Files.newInputStream(file))) {
            if (Files.size(file) > MAX_FILE_SIZE) {
                throw new InvalidConfigException(file + ": the file exceeds the limit of " + MAX_FILE_SIZE + " bytes");
            }
            if (isDedicatedMode()) {
                Properties properties = new Properties();
                properties.load(reader);
                properties.forEach((key, value) -> addValue(key.toString(), value.toString()));
            } else {
                documents.readFile(file, reader);
            }
        } catch (IOException | IllegalArgumentException | YAMLException e) {
            throw new InvalidConfigException(file + ": cannot read the file as "
                    + (isDedicatedMode() ? "Java properties" : "JSON or YAML") + " in UTF-8 ("
                    + e.getClass().getSimpleName() + ")");
        }
    }

    /** Adds a key, and refuses a second value for it. */
    void addValue(String key, String value) {
        unusedKeys.add(key);
        String earlierValue = values.put(key, value.strip());
        if (earlierValue != null && !earlierValue.equals(value.strip())) {
            throw createError("the connectors differ in '" + key + "'; give them the same value");
        }
    }

    void addClusterValue(String alias, String key, String value) {
        if (SHARED_CLUSTER_KEY.matcher(key).matches() || !values.containsKey(alias + "." + key)) {
            addValue(alias + "." + key, value);
        }
    }

    /** Returns {@code value}, which the conversion has generated without a secret, and exempts it from masking. */
    String markPrintable(String value) {
        printableValues.add(value);
        return value;
    }

    boolean isPrintable(String value) {
        return printableValues.contains(value);
    }

    /** Returns a reference to an environment variable, and adds a note that names its {@code content}. */
    String createPlaceholder(String alias, String key, String content) {
        String variable = (alias + "_" + key).toUpperCase(Locale.ROOT).replaceAll("\\W|^(?=\\d)", "_");
        addNote("Set the environment variable " + variable + " to " + content + " for the workers of " + alias + ".");
        return "${env:" + variable + "}";
    }

    /** Adds one line that the operator must act on or know. */
    void addNote(String note) {
        notes.add(note);
    }

    List<String> getNotes() {
        return List.copyOf(notes);
    }

    boolean hasKey(String key) {
        return values.containsKey(key);
    }

    static List<String> splitList(String value) {
        return Arrays.stream(value.split(","))
                .map(String::strip)
                .filter(element -> !element.isEmpty())
                .distinct()
                .toList();
    }

    boolean isDedicatedMode() {
        return !files.stream().allMatch(ConnectDocuments::isConnectFile);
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
        return new InvalidConfigException(StringUtils.join(files, ", ") + ": " + message);
    }
}
