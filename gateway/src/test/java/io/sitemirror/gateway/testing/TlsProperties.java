package io.sitemirror.gateway.testing;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.types.Password;

/** Converts the TLS settings of Kafka's test tools. */
public final class TlsProperties {
    private TlsProperties() {}

    /** Returns {@code properties} as a file would have them. */
    public static Map<String, String> toStrings(Map<String, Object> properties) {
        Map<String, String> result = new HashMap<>();
        properties.forEach((name, value) -> result.put(name, toString(value)));
        return result;
    }

    private static String toString(Object value) {
        if (value instanceof Password password) {
            return password.value();
        }
        return value instanceof List ? ConfigDef.convertToString(value, ConfigDef.Type.LIST) : value.toString();
    }
}
