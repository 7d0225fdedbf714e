package io.sitemirror.worker.config;

import io.sitemirror.worker.kafka.JaasConfigs;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import javax.security.auth.login.Configuration;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigDef.ConfigKey;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.config.SaslConfigs;

/** Validates pass-through properties against the definitions in kafka-clients. */
final class KafkaProperties {
    private static final String PLUGIN_ADVICE =
            "Put its jars into the directory 'plugins' beside 'bin', or into the one that SITEMIRROR_PLUGIN_DIRECTORY names.";
    private static final Map<String, ConfigKey> DEFINITIONS = new TreeMap<>();

    static {
        DEFINITIONS.putAll(ProducerConfig.configDef().configKeys());
        DEFINITIONS.putAll(ConsumerConfig.configDef().configKeys());
        DEFINITIONS.putAll(AdminClientConfig.configDef().configKeys());
    }

    private KafkaProperties() {}

    static Set<String> getNames() {
        return DEFINITIONS.keySet();
    }

    /** Returns the credentials of {@code current}, which a running worker can renew, and the other properties of {@code initial}. */
    static Map<String, String> mergeCredentials(Map<String, String> initial, Map<String, String> current) {
        Map<String, String> properties = new TreeMap<>(current);
        properties.keySet().removeIf(name -> !isCredential(name));
        initial.forEach((name, value) -> {
            if (!isCredential(name)) {
                properties.put(name, value);
            }
        });
        return Collections.unmodifiableMap(properties);
    }

    /** A property that Kafka does not define belongs to a plug-in. */
    private static boolean isCredential(String name) {
        return name.startsWith("ssl.") || name.startsWith("sasl.") || !DEFINITIONS.containsKey(name);
    }

    /** Throws {@link IllegalArgumentException} if Kafka defines {@code name} and rejects {@code value}. */
    static void validate(String name, String value) {
        if (name.equals(SaslConfigs.SASL_JAAS_CONFIG)) {
            JaasConfigs.validateJaasConfig(value);
        }
        ConfigKey definition = DEFINITIONS.get(name);
        if (definition == null) {
            return;
        }
        try {
            Object parsedValue = ConfigDef.parseType(name, value, definition.type);
            if (definition.validator != null) {
                definition.validator.ensureValid(name, parsedValue);
            }
        } catch (ConfigException e) {
            throw new IllegalArgumentException(
                    e.getMessage() + (definition.type == ConfigDef.Type.CLASS ? " " + PLUGIN_ADVICE : ""), e);
        }
    }

    /** Returns whether {@code properties} select SASL while neither they nor the JVM configure a login module. */
    static boolean lacksLoginModule(Map<String, String> properties) {
        if (!properties.getOrDefault("security.protocol", "").matches("(?i)SASL_.*")
                || properties.containsKey(SaslConfigs.SASL_JAAS_CONFIG)) {
            return false;
        }
        try {
            return Configuration.getConfiguration().getAppConfigurationEntry("KafkaClient") == null;
        } catch (SecurityException e) {
            return true;
        }
    }
}
