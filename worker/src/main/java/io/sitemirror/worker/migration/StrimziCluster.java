package io.sitemirror.worker.migration;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashSet;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginCallbackHandler;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginModule;
import org.apache.kafka.common.security.plain.PlainLoginModule;
import org.apache.kafka.common.security.scram.ScramLoginModule;

/** Converts one cluster of a {@code KafkaMirrorMaker2} resource to Kafka client properties. */
final class StrimziCluster {
    private final Map<String, String> properties = new TreeMap<>();
    private final Set<String> convertedFields = new HashSet<>();
    private final MirrorMakerProperties result;
    private final JsonNode cluster;
    private final JsonNode authentication;
    private final String alias;

    private StrimziCluster(JsonNode cluster, MirrorMakerProperties result) {
        this.cluster = cluster;
        this.result = result;
        authentication = cluster.path("authentication");
        alias = cluster.path("alias").asText();
    }

    /** Adds the cluster's properties to {@code result}, and returns its alias. */
    static String addCluster(JsonNode cluster, MirrorMakerProperties result) {
        StrimziCluster converter = new StrimziCluster(cluster, result);
        converter.convertConnection();
        converter.properties.forEach((key, value) -> result.addClusterValue(converter.alias, key, value));
        return converter.alias;
    }

    private void convertConnection() {
        properties.putAll(ConnectDocuments.toMap(cluster.path("config")));
        properties.put("bootstrap.servers", cluster.path("bootstrapServers").asText());
        if (!cluster.path("tls").path("trustedCertificates").isEmpty()) {
            properties.put("ssl.truststore.type", "PEM");
            addSecret("ssl.truststore.certificates", "the certificates of 'tls.trustedCertificates'");
        }
        boolean sasl = convertAuthentication();
        properties.put("security.protocol", (sasl ? "SASL_" : "") + (cluster.has("tls") ? "SSL" : "PLAINTEXT"));
        authentication.properties().stream()
                .map(Map.Entry::getKey)
                .filter(field -> !convertedFields.contains(field))
                .forEach(field -> result.addNote(
                        "'authentication.%s' of %s is not converted. Set its Kafka properties under the site."
                                .formatted(field, alias)));
    }

    /** Returns whether the cluster uses SASL. */
    private boolean convertAuthentication() {
        String type = takeField("type").asText();
        switch (type) {
            case "" -> {
                return false;
            }
            case "tls" -> {
                takeField("certificateAndKey");
                properties.put("ssl.keystore.type", "PEM");
                addSecret("ssl.keystore.certificate.chain", "the certificate of 'authentication.certificateAndKey'");
                addSecret("ssl.keystore.key", "the PKCS #8 key of 'authentication.certificateAndKey'");
                return false;
            }
            case "custom" -> {
                properties.putAll(ConnectDocuments.toMap(takeField("config")));
                return takeField("sasl").asBoolean();
            }
            case "plain" -> convertPassword(type, PlainLoginModule.class);
            case "scram-sha-256", "scram-sha-512" -> convertPassword(type, ScramLoginModule.class);
            case "oauth" -> convertOauth();
            default ->
                throw result.createError("'authentication.type' of " + alias + " is '" + type
                        + "'; expected tls, plain, scram-sha-256, scram-sha-512, oauth or custom");
        }
        return true;
    }

    private void convertPassword(String type, Class<?> loginModule) {
        takeField("passwordSecret");
        properties.put("sasl.mechanism", type.toUpperCase(Locale.ROOT));
        addLogin("%s required username=\"%s\" password=\"%s\";"
                .formatted(
                        loginModule.getName(),
                        takeField("username").asText().replaceAll("[\"\\\\]", "\\\\$0"),
                        result.createPlaceholder(alias, "password", "the value of 'authentication.passwordSecret'")));
    }

    private void convertOauth() {
        properties.put("sasl.mechanism", "OAUTHBEARER");
        properties.put("sasl.login.callback.handler.class", OAuthBearerLoginCallbackHandler.class.getName());
        addLogin(OAuthBearerLoginModule.class.getName() + " required;");
        copyField("tokenEndpointUri", "sasl.oauthbearer.token.endpoint.url");
        copyField("clientId", "sasl.oauthbearer.client.credentials.client.id");
        copyField("scope", "sasl.oauthbearer.scope");
        if (!takeField("clientSecret").isMissingNode()) {
            addSecret(
                    "sasl.oauthbearer.client.credentials.client.secret", "the value of 'authentication.clientSecret'");
        }
    }

    private void copyField(String field, String key) {
        if (authentication.hasNonNull(field)) {
            properties.put(key, takeField(field).asText());
        }
    }

    private JsonNode takeField(String field) {
        convertedFields.add(field);
        return authentication.path(field);
    }

    private void addLogin(String jaasConfig) {
        properties.put("sasl.jaas.config", result.markPrintable(jaasConfig));
    }

    private void addSecret(String key, String content) {
        properties.put(key, result.markPrintable(result.createPlaceholder(alias, key, content)));
    }
}
