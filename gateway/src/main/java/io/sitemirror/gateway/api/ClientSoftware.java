package io.sitemirror.gateway.api;

import org.apache.kafka.common.message.ApiVersionsRequestData;

/** The library that one connection's client has named in ApiVersions. KafkaJS, kafka-python and older releases name none. */
final class ClientSoftware {
    private boolean java;
    private boolean librdkafka;

    void recordClient(ApiVersionsRequestData request) {
        String name = request.clientSoftwareName();
        java = name.equals("apache-kafka-java");
        librdkafka = name.contains("rdkafka") || name.startsWith("confluent-kafka-");
    }

    boolean isJava() {
        return java;
    }

    /** Includes its bindings. */
    boolean isLibrdkafka() {
        return librdkafka;
    }
}
