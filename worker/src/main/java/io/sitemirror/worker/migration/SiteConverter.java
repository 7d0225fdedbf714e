package io.sitemirror.worker.migration;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.config.ConfigDef;

/** Converts the connection properties of one cluster. No secret reaches the result or {@code notes}. */
record SiteConverter(MirrorMakerProperties properties, Set<String> notes) {
    /** Timeouts and buffer sizes are left out, because they were tuned for clients that cross a link. */
    private static final Pattern CONNECTION_KEY =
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
                    notes.add("The clients of " + alias + " differ in '" + key + "'. A site has one value; check it.");
                }
                if (!values.isEmpty()) {
                    boolean sensitive = definition.type == ConfigDef.Type.PASSWORD
                            || SENSITIVE_VALUE.matcher(values.get(0)).find();
                    site.put(key, sensitive ? createPlaceholder(alias, key) : values.get(0));
                }
            }
        });
        if (!site.containsKey(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG)) {
            throw properties.createError("missing key '" + alias + ".bootstrap.servers'");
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

    private String createPlaceholder(String alias, String key) {
        String variable = (alias + "_" + key).toUpperCase(Locale.ROOT).replaceAll("\\W|^(?=\\d)", "_");
        notes.add("Set the environment variable " + variable + " to the value of '" + key + "' for the workers of "
                + alias + ".");
        return "${env:" + variable + "}";
    }
}
