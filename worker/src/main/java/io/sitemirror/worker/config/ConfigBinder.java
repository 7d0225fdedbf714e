package io.sitemirror.worker.config;

import java.io.StringReader;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.yaml.snakeyaml.Yaml;

/** Converts YAML nodes to the configuration records, following their {@link Setting} declarations. */
final class ConfigBinder {
    private static final String KAFKA_PROPERTIES_KEY = "kafka-properties";

    private final Placeholders placeholders;
    private final Collection<String> siteNames;
    private final List<String> originNames;
    private final Map<Type, Function<String, Object>> scalarParsers;

    ConfigBinder(Placeholders placeholders, Collection<String> siteNames) {
        this.placeholders = placeholders;
        this.siteNames = siteNames;
        originNames = new ArrayList<>(siteNames);
        scalarParsers = Map.of(
                String.class,
                text -> text,
                int.class,
                ConfigBinder::parseInteger,
                boolean.class,
                ConfigBinder::parseBoolean,
                Boolean.class,
                ConfigBinder::parseBoolean,
                Path.class,
                text -> placeholders.directory().resolve(text),
                HostPort.class,
                HostPort::parse,
                BitRate.class,
                BitRate::parse,
                Duration.class,
                ConfigBinder::parseDuration,
                StartPosition.class,
                StartPosition::parse,
                Risk.class,
                Risk::parse);
    }

    static String getKey(RecordComponent component) {
        String key = component.getAnnotation(Setting.class).key();
        return key.isEmpty() ? normalizeKey(component.getName()) : key;
    }

    /** Maps camel case, snake case and upper case to kebab case. */
    static String normalizeKey(String key) {
        return key.replaceAll("([a-z])([A-Z])", "$1-$2").replace('_', '-').toLowerCase(Locale.ROOT);
    }

    MirrorConfig bind(ConfigNode root) {
        ConfigNode lostSites = root.getEntries(ConfigBinder::normalizeKey).get("lost-sites");
        if (lostSites != null && !lostSites.isMissing()) {
            lostSites
                    .getElements()
                    .forEach(name -> originNames.add(name.getText().strip()));
        }
        return (MirrorConfig) bindRecord(root, MirrorConfig.class);
    }

    private Object bindValue(ConfigNode node, Type type, Setting setting) {
        if (type instanceof ParameterizedType collectionType) {
            Type[] arguments = collectionType.getActualTypeArguments();
            if (collectionType.getRawType().equals(List.class)) {
                node.rejectListWithoutBrackets();
                return node.getElements().stream()
                        .map(element -> bindValue(element, arguments[0], setting))
                        .toList();
            }
            Map<Object, Object> map = new LinkedHashMap<>();
            node.getEntries(UnaryOperator.identity())
                    .forEach((key, value) -> map.put(
                            value.convert(() -> parseScalar(key, arguments[0])),
                            bindValue(value, arguments[1], setting)));
            return Collections.unmodifiableMap(map);
        }
        if (!scalarParsers.containsKey(type) && !type.equals(NamePattern.class)) {
            return bindRecord(node, (Class<?>) type);
        }
        if (type.equals(NamePattern.class)) {
            node.rejectMalformedPattern();
        }
        return node.convert(() -> {
            String text = placeholders.expand(node.getText().strip());
            if (setting.topicPattern()) {
                TopicPatterns.validatePattern(text);
            }
            if (type.equals(NamePattern.class)) {
                // Without a local site, the placeholder remains, and is no valid expression.
                return new NamePattern(
                        text.replace("${site}", "site"),
                        new Placeholders(placeholders.directory(), null)
                                .expand(node.getText().strip()));
            }
            if (setting.originReference()) {
                return MirrorConfig.findSite(text, originNames);
            }
            return setting.siteReference() ? MirrorConfig.findSite(text, siteNames) : parseScalar(text, type);
        });
    }

    private Object parseScalar(String text, Type type) {
        return scalarParsers.getOrDefault(type, unparsed -> unparsed).apply(text);
    }

    private Object bindRecord(ConfigNode node, Class<?> type) {
        RecordComponent[] components = type.getRecordComponents();
        Map<String, ConfigNode> entries = node.getEntries(ConfigBinder::normalizeKey);
        List<String> knownKeys = new ArrayList<>(
                Arrays.stream(components).map(ConfigBinder::getKey).toList());
        if (knownKeys.contains(KAFKA_PROPERTIES_KEY)) {
            knownKeys.addAll(KafkaProperties.getNames());
        }
        entries.forEach((key, value) -> {
            if (value.isMissing() && !knownKeys.contains(key)) {
                // Inside braces, the part of an unquoted secret that follows a comma becomes such a key.
                throw new ConfigNode(value.node(), node.file(), value.lineNumber(), node.keyPath())
                        .createError("unknown key without a value; a value with a comma needs quotes");
            }
            if (value.isMissing() && !KafkaProperties.getNames().contains(key)) {
                throw value.createError("the key has no value; set one, or remove the key to use its default");
            }
            if (!knownKeys.contains(key)) {
                throw value.createError("unknown key '" + key + "'" + Suggestions.suggest(key, knownKeys));
            }
        });
        Object[] arguments = Arrays.stream(components)
                .map(component -> bindComponent(node, entries, component))
                .toArray();
        try {
            return type.getConstructors()[0].newInstance(arguments);
        } catch (InvocationTargetException e) {
            throw node.createError(String.valueOf(e.getTargetException().getMessage()));
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("Cannot construct " + type, e);
        }
    }

    private @Nullable Object bindComponent(
            ConfigNode parent, Map<String, ConfigNode> entries, RecordComponent component) {
        String key = getKey(component);
        if (key.equals(KAFKA_PROPERTIES_KEY)) {
            return bindKafkaProperties(entries, parent.keyPath().equals("sites." + placeholders.site()));
        }
        Setting setting = component.getAnnotation(Setting.class);
        ConfigNode value = entries.get(key);
        if (value == null || value.isNull()) {
            if (setting.defaultValue().isEmpty()) {
                throw parent.createError("missing key '" + key + "'. " + setting.description());
            }
            value = new ConfigNode(
                    new Yaml().compose(new StringReader(setting.defaultValue())),
                    parent.file(),
                    parent.lineNumber(),
                    key);
        }
        return value.isNull() ? null : bindValue(value, component.getGenericType(), setting);
    }

    /** Other sites' values stay unexpanded, because their secrets and plugin classes do not exist at the local site. */
    private Map<String, String> bindKafkaProperties(Map<String, ConfigNode> siteEntries, boolean localSite) {
        Map<String, ConfigNode> propertyNodes = new TreeMap<>(siteEntries);
        propertyNodes.keySet().retainAll(KafkaProperties.getNames());
        ConfigNode nestedProperties = siteEntries.get(KAFKA_PROPERTIES_KEY);
        if (nestedProperties != null && !nestedProperties.isNull()) {
            propertyNodes.putAll(nestedProperties.getEntries(UnaryOperator.identity()));
        }
        Map<String, String> properties = new TreeMap<>();
        propertyNodes.forEach((name, node) -> {
            String text = node.getElements().stream().map(ConfigNode::getText).collect(Collectors.joining(","));
            properties.put(name, localSite ? node.convert(() -> expandProperty(name, text)) : text);
        });
        ConfigNode protocol = propertyNodes.get("security.protocol");
        if (localSite && protocol != null && KafkaProperties.lacksLoginModule(properties)) {
            throw protocol.createError("SASL needs the key 'sasl.jaas.config'");
        }
        return Collections.unmodifiableMap(properties);
    }

    private String expandProperty(String name, String text) {
        String value = placeholders.expand(text);
        KafkaProperties.validate(name, value);
        return value;
    }

    private static int parseInteger(String text) {
        if (!text.matches("[+-]?\\d{1,9}")) {
            throw new IllegalArgumentException("expected an integer of at most 9 digits, found '" + text + "'");
        }
        return Integer.parseInt(text);
    }

    private static Duration parseDuration(String text) {
        String compact = text.replace(" ", "");
        if (!compact.matches("(?i)[1-9]\\d{0,5}[smh]")) {
            throw new IllegalArgumentException(
                    "expected a positive duration such as 90s, 2m or 1h, found '" + text + "'");
        }
        return Duration.parse("PT" + compact);
    }

    private static boolean parseBoolean(String text) {
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "true", "yes", "on" -> true;
            case "false", "no", "off" -> false;
            default -> throw new IllegalArgumentException("expected true or false, found '" + text + "'");
        };
    }
}
