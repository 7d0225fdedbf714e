package io.sitemirror.worker.kafka;

import java.util.Map;
import javax.security.auth.login.Configuration;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.SaslConfigs;
import org.apache.kafka.common.config.types.Password;
import org.apache.kafka.common.security.JaasContext;

/** Parses JAAS configurations, with error messages that quote no secret. */
public final class JaasConfigs {
    private JaasConfigs() {}

    /** Kafka's own message for a syntax error quotes the token at which parsing stopped, which can be part of a password. */
    public static void validateJaasConfig(String value) {
        try {
            JaasContext.loadClientContext(Map.of(SaslConfigs.SASL_JAAS_CONFIG, new Password(value)));
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(
                    "expected one allowed login module, as in 'CLASS required name=\"value\";', with \\ before each \" and \\ inside a value");
        }
    }

    /** Reads the JVM's JAAS file again, if it has one. */
    static void reloadJaasFile() {
        String path = System.getProperty("java.security.auth.login.config");
        try {
            if (path != null) {
                Configuration.getConfiguration().refresh();
            }
        } catch (SecurityException e) {
            throw new KafkaException("Cannot read " + path + " as a JAAS file");
        }
    }
}
