package io.sitemirror.gateway.api;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.common.message.ApiVersionsRequestData;

/** The library that one connection's client has named in ApiVersions. KafkaJS, kafka-python and older releases name none. */
final class ClientSoftware {
    private static final Pattern VERSION = Pattern.compile("([0-9]{1,4})\\.([0-9]{1,4})");

    private boolean java;
    private boolean librdkafka;
    private boolean readsFetchLeader;

    void recordClient(ApiVersionsRequestData request) {
        String name = request.clientSoftwareName();
        Matcher version = VERSION.matcher(request.clientSoftwareVersion());
        java = name.equals("apache-kafka-java");
        librdkafka = name.contains("rdkafka") || name.startsWith("confluent-kafka-");
        readsFetchLeader = java
                && version.lookingAt()
                && 10_000 * Integer.parseInt(version.group(1)) + Integer.parseInt(version.group(2)) >= 30_007;
    }

    boolean isJava() {
        return java;
    }

    /** Includes its bindings. */
    boolean isLibrdkafka() {
        return librdkafka;
    }

    /** Returns whether it is Java 3.7 or newer, which validates a position when a fetch response names a new leader epoch. */
    boolean readsFetchLeader() {
        return readsFetchLeader;
    }
}
