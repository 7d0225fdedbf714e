package io.sitemirror.worker.kafka;

import java.util.Map;
import org.apache.kafka.common.config.SaslConfigs;
import org.apache.kafka.common.config.types.Password;
import org.apache.kafka.common.security.JaasContext;

/** Validates {@code sasl.jaas.config} with the parser of kafka-clients. */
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
}
