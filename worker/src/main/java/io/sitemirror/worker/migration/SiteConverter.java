package io.sitemirror.worker.migration;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.SaslConfigs;

/** Converts the connection properties of one cluster. No secret reaches the result or a note. */
record SiteConverter(MirrorMakerProperties properties) {
    /** Timeouts and buffer sizes are left out, because they were tuned for clients that cross a link. */
    static final Pattern CONNECTION_KEY =
            Pattern.compile("bootstrap\\.servers|client\\.dns\\.lookup|(security|ssl|sasl)\\..*");

    /** A config provider's reference, or a URL with user information or a query. */
    private static final Pattern SENSITIVE_VALUE = Pattern.compile("\\$\\{|://.*[@?]");

    private static final List<String> CLIENT_PREFIXES = List.of("admin.", "consumer.", "producer.");

    Map<String, Object> convertSite(String alias) {
        Map<String, Object> site = new LinkedHashMap<>();
        new TreeMap<>(AdminClientConfig.configDef().configKeys()).forEach((key, definition) -> {
            if (CONNECTION_KEY.matcher(key).matches()) {
                List<String> values = findValues(alias, key);
                if (values.size() > 1) {
                    properties.addNote(
                            "The clients of " + alias + " differ in '" + key + "'. A site has one value; check it.");
                }
                if (!values.isEmpty()) {
                    site.put(key, convertValue(alias, definition, values.get(0)));
                }
            }
        });
        if (!site.containsKey(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG)) {
            throw properties.createError("missing key '" + alias + ".bootstrap.servers'");
        }
        if (String.valueOf(site.get(AdminClientConfig.SECURITY_PROTOCOL_CONFIG)).matches("(?i)SASL_.*")) {
            site.computeIfAbsent(
                    SaslConfigs.SASL_JAAS_CONFIG,
                    key -> properties.createPlaceholder(
                            alias, key, "the login that MirrorMaker 2 took from its JAAS file or Connect worker"));
        }
        site.put("workers", List.of("mirror." + alias.replace('_', '-') + ".example:7400"));
        return site;
    }

    /** Returns the distinct values of {@code key} among the cluster's three clients. */
    private List<String> findValues(String alias, String key) {
        return CLIENT_PREFIXES.stream()
                .flatMap(client -> Stream.of(key, alias + "." + key, alias + "." + client + key)
                        .map(properties::findValue)
                        .filter(Objects::nonNull)
                        .reduce((general, specific) -> specific)
                        .stream())
                .distinct()
                .toList();
    }

    private String convertValue(String alias, ConfigDef.ConfigKey definition, String value) {
        String key = definition.name;
        if (definition.type == ConfigDef.Type.CLASS && !value.startsWith("org.apache.kafka.")) {
            properties.addNote("'" + key + "' of " + alias
                    + " names a plug-in. Put its jars into the workers' directory 'plugins'.");
        }
        if (key.equals(SaslConfigs.SASL_OAUTHBEARER_TOKEN_ENDPOINT_URL)) {
            properties.addNote("Add -Dorg.apache.kafka.sasl.oauthbearer.allowed.urls=URL with the token endpoint of "
                    + alias + " to SITEMIRROR_JAVA_OPTS.");
        }
        boolean sensitive = definition.type == ConfigDef.Type.PASSWORD
                || SENSITIVE_VALUE.matcher(value).find();
        return sensitive && !properties.isPrintable(value)
                ? properties.createPlaceholder(alias, key, "the value of '" + key + "'")
                : value;
    }
}
