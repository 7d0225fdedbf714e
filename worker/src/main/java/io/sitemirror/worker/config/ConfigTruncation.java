package io.sitemirror.worker.config;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.yaml.snakeyaml.DumperOptions.FlowStyle;
import org.yaml.snakeyaml.nodes.CollectionNode;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.ScalarNode;

/** Compares the end of a changed configuration file with the file that is in effect. */
final class ConfigTruncation {
    private ConfigTruncation() {}

    /** Returns whether text that is appended to {@code nextYaml} could restore an entry that only {@code currentYaml} has. */
    static boolean lacksAppendableEntry(String nextYaml, String currentYaml, Path file) {
        return lacksAppendableEntry(
                ConfigReader.composeRoot(nextYaml, file), ConfigReader.composeRoot(currentYaml, file), nextYaml);
    }

    /** {@code next} is a value with which the file ends. Brackets and braces close a value; indentation does not. */
    private static boolean lacksAppendableEntry(ConfigNode next, ConfigNode current, String nextYaml) {
        if (next.node() instanceof CollectionNode<?> collection && collection.getFlowStyle() == FlowStyle.FLOW) {
            return false;
        }
        if (next.node() instanceof ScalarNode scalar) {
            return next.isMissing() || (scalar.isPlain() && nextYaml.endsWith(scalar.getValue()));
        }
        if (next.node() instanceof MappingNode) {
            if (!(current.node() instanceof MappingNode)) {
                return false;
            }
            Map<String, ConfigNode> currentEntries = current.getEntries(ConfigBinder::normalizeKey);
            List<Map.Entry<String, ConfigNode>> nextEntries =
                    List.copyOf(next.getEntries(ConfigBinder::normalizeKey).entrySet());
            Map.Entry<String, ConfigNode> lastEntry = nextEntries.get(nextEntries.size() - 1);
            ConfigNode currentValue = currentEntries.get(lastEntry.getKey());
            nextEntries.forEach(entry -> currentEntries.remove(entry.getKey()));
            return !currentEntries.isEmpty()
                    || (currentValue != null && lacksAppendableEntry(lastEntry.getValue(), currentValue, nextYaml));
        }
        List<ConfigNode> nextElements = next.getElements();
        List<ConfigNode> currentElements = current.getElements();
        int lastIndex = nextElements.size() - 1;
        return currentElements.size() > nextElements.size()
                || (currentElements.size() == nextElements.size()
                        && lacksAppendableEntry(nextElements.get(lastIndex), currentElements.get(lastIndex), nextYaml));
    }
}
