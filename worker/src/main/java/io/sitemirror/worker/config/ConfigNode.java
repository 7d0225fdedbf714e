package io.sitemirror.worker.config;

import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import org.yaml.snakeyaml.DumperOptions;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;
import org.yaml.snakeyaml.nodes.Tag;

/** A YAML value with the location that error messages name. */
record ConfigNode(Node node, Path file, int lineNumber, String keyPath) {
    private static final Pattern LIST_SEPARATOR = Pattern.compile(",(?!\\d*})");
    private static final Pattern SPACE_OR_TYPOGRAPHIC_QUOTE = Pattern.compile("[\\s\\p{Pi}\\p{Pf}]");

    boolean isNull() {
        return node.getTag().equals(Tag.NULL);
    }

    /** Returns whether nothing follows the key, as in a truncated file. */
    boolean isMissing() {
        return isNull()
                && node instanceof ScalarNode scalar
                && scalar.getValue().isEmpty();
    }

    String getText() {
        if (node instanceof ScalarNode scalar) {
            if (!node.getTag().startsWith(Tag.PREFIX) || (node.getAnchor() != null && isMissing())) {
                throw createError("a value that starts with ! or & needs quotes");
            }
            return scalar.getValue();
        }
        throw createError("expected a single value, found a " + node.getNodeId());
    }

    /** Returns the elements of a list; any other value counts as a list of one. */
    List<ConfigNode> getElements() {
        return node instanceof SequenceNode sequence
                ? sequence.getValue().stream()
                        .map(element -> createChild(element, element, keyPath))
                        .toList()
                : List.of(this);
    }

    /** Refuses {@code a, b}, which as one pattern would match neither name. A quantifier such as <code>{1,3}</code> is accepted. */
    void rejectListWithoutBrackets() {
        if (node instanceof ScalarNode scalar
                && LIST_SEPARATOR.matcher(scalar.getValue()).find()) {
            throw createError("expected a list in brackets, such as [a, b], or ['a,b'] for one value with a comma");
        }
    }

    /** Refuses a pattern that is empty, or that YAML has joined from what were meant as several. */
    void rejectMalformedPattern() {
        String text = getText().strip();
        if (text.isEmpty()) {
            throw createError("expected a pattern, found no value");
        }
        boolean quoted = node instanceof ScalarNode scalar
                && (scalar.getScalarStyle() == DumperOptions.ScalarStyle.SINGLE_QUOTED
                        || scalar.getScalarStyle() == DumperOptions.ScalarStyle.DOUBLE_QUOTED);
        if (!quoted && text.startsWith("-")) {
            throw createError(
                    "write a space after the '-' of '" + text + "', or put a pattern that starts with '-' in quotes");
        }
        if (!quoted
                && (LIST_SEPARATOR.matcher(text).find()
                        || SPACE_OR_TYPOGRAPHIC_QUOTE.matcher(text).find())) {
            throw createError(
                    "'" + text
                            + "' is one pattern; write a list as [a, b], or as one '- a' per line with equal indentation, and put a pattern with a space or comma in straight quotes");
        }
    }

    /** Returns a mutable map of a mapping's entries in file order, with {@code normalizeKey} applied. */
    Map<String, ConfigNode> getEntries(UnaryOperator<String> normalizeKey) {
        if (!(node instanceof MappingNode mapping)) {
            throw createError("expected 'key: value' entries, found a " + node.getNodeId());
        }
        Map<String, ConfigNode> entries = new LinkedHashMap<>();
        for (NodeTuple tuple : mapping.getValue()) {
            String key = normalizeKey.apply(createChild(tuple.getKeyNode(), tuple.getKeyNode(), keyPath)
                    .getText()
                    .strip());
            if ((key.contains(":") || key.contains("="))
                    && tuple.getValueNode().getTag().equals(Tag.NULL)) {
                // The text after the separator may be a secret.
                throw createChild(node, tuple.getKeyNode(), keyPath)
                        .createError("expected ': ' (colon and space) after key '" + key.split("[:=]", 2)[0] + "'");
            }
            ConfigNode value = createChild(
                    tuple.getValueNode(), tuple.getKeyNode(), keyPath.isEmpty() ? key : keyPath + "." + key);
            ConfigNode earlier = entries.put(key, value);
            if (earlier != null) {
                throw value.createError("duplicate key, first set on line " + earlier.lineNumber);
            }
        }
        return entries;
    }

    /** Runs {@code conversion} and adds this location to its {@link IllegalArgumentException}. */
    <T> T convert(Supplier<T> conversion) {
        try {
            return conversion.get();
        } catch (IllegalArgumentException e) {
            throw createError(String.valueOf(e.getMessage()));
        }
    }

    InvalidConfigException createError(String cause) {
        return new InvalidConfigException(
                file + ", line " + lineNumber + ": " + (keyPath.isEmpty() ? "" : keyPath + ": ") + cause);
    }

    private ConfigNode createChild(Node value, Node location, String childKeyPath) {
        return new ConfigNode(value, file, location.getStartMark().getLine() + 1, childKeyPath);
    }
}
